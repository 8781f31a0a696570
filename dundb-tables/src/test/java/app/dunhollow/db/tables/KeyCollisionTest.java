package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.tables.merge.TableConflict;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two devices insert in one second, with ids of one preferred slot and equal random offsets. */
class KeyCollisionTest {
  private static final String NOTES = "CREATE TABLE IF NOT EXISTS notes (body)";
  private static final String BODIES = "SELECT body FROM notes ORDER BY 1";

  private final TestClock clock = new TestClock();
  private Integer randomValue;
  private TestDevice left;
  private TestDevice right;

  @BeforeEach
  void createDevices(@TempDir Path directory) {
    Random random =
        new Random(1) {
          @Override
          public int nextInt() {
            return randomValue != null ? randomValue : super.nextInt();
          }
        };
    Environment environment = new Environment(clock, random, new VirtualScheduler());
    left = new TestDevice(directory, environment);
    right = new TestDevice(directory, environment);
    while ((left.id.bytes().byteAt(0) - right.id.bytes().byteAt(0)) % 64 != 0) {
      right.close();
      right = new TestDevice(directory, environment);
    }
    randomValue = 7;
  }

  @AfterEach
  void closeDevices() {
    left.close();
    right.close();
  }

  @Test
  void joinerSharesNoKeyWithAMemberThatDoesNotKnowIt() {
    left.setAdmittedDevices(List.of(left.id));
    right.setAdmittedDevices(List.of(left.id, right.id));

    insertAndMerge();

    assertThat(left.query(BODIES)).isEqualTo("[[left], [right]]");
  }

  @Test
  void restartWithinOneSecondRepeatsNoKey() {
    left.execute(NOTES, "INSERT INTO notes VALUES ('before')");
    left = left.reopen();
    left.execute("INSERT INTO notes VALUES ('after')");

    assertThat(left.query(BODIES)).isEqualTo("[[after], [before]]");
  }

  @Test
  void countStaysInItsSlot() {
    // The second open gets the last offset of the slot.
    randomValue = 0;
    left.execute(NOTES, "INSERT INTO notes VALUES ('a')");
    left = left.reopen();
    randomValue = -1;
    left.execute("INSERT INTO notes VALUES ('b'), ('c')");

    assertThat(
            left.query(
                "SELECT count(DISTINCT rowid >> 26 & 63), count(DISTINCT rowid >> 32) FROM notes"))
        .isEqualTo("[[1, 2]]");
  }

  @Test
  void rowThatLosesToAnEqualKeyIsListed() {
    insertAndMerge();

    assertThat(left.query(BODIES)).isEqualTo("[[right]]");
    assertThat(left.database.listConflicts())
        .extracting(TableConflict::lostValues)
        .containsExactly(Map.of("body", "left"));
  }

  @Test
  @ExpectedToFail("Neither device knows the other's admission, so both can take one slot")
  void rowsOfConcurrentJoinersBothSurvive() {
    insertAndMerge();

    assertThat(left.query(BODIES)).isEqualTo("[[left], [right]]");
  }

  private void insertAndMerge() {
    left.execute(NOTES, "INSERT INTO notes VALUES ('left')");
    clock.wallMillis++;
    right.execute(NOTES, "INSERT INTO notes VALUES ('right')");
    left.receiveFrom(right);
  }
}
