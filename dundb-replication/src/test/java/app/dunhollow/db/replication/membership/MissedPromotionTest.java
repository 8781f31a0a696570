package app.dunhollow.db.replication.membership;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An observer catches up from a writer whose offline commit precedes a commit of the founder. */
class MissedPromotionTest {
  private final TestGroup group = new TestGroup(0, 50);
  private final TestMachine founder = group.founder;
  private final TestMachine writer = group.addMember();
  private final TestMachine observer = group.addMember();

  @Test
  void catchUpKeepsCausalOrder() {
    assertCausalOrder(false, false);
  }

  @Test
  void catchUpKeepsCausalOrderAfterAMissedPromotion() {
    assertCausalOrder(true, false);
  }

  @Test
  @ExpectedToFail("A reader cannot prove that the founder held its commit")
  void catchUpKeepsCausalOrderAfterASecondDemotion() {
    assertCausalOrder(true, true);
  }

  private void assertCausalOrder(boolean changesRole, boolean demotesAgain) {
    group.network.isolateMachine(writer.transport);
    writer.writeRow("question");
    if (changesRole) {
      founder.changeRole(writer, Role.READER);
    }
    group.waitUntilQuiet();
    observer.powerOff();
    if (changesRole) {
      founder.changeRole(writer, Role.WRITER);
    }
    group.healAfterQuietPeriod();
    assertThat(founder.disk.getRows()).as("rows of the founder").contains("question");
    founder.writeRow("answer");
    if (demotesAgain) {
      founder.changeRole(writer, Role.READER);
    }
    group.waitUntilQuiet();
    founder.powerOff();

    observer.start();
    group.assertWithin(30_000, () -> observer.disk.getRows().contains("answer"));

    assertThat(observer.disk.getRows()).as("rows of the observer").contains("question");
  }
}
