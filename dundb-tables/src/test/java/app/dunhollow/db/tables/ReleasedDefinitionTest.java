package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import org.junit.jupiter.api.Test;

/** A definition that an earlier release accepted keeps its table when the log is replayed. */
class ReleasedDefinitionTest extends TwoDeviceFixture {

  @Test
  void longCheckHidesNoTable() {
    String condition = String.join(" OR ", Collections.nCopies(520, "zone = 'north'"));
    first.database.applyCommit(
        second.id,
        InvalidCommitTest.encodeDefinition(
            "CREATE TABLE places (id TEXT PRIMARY KEY, zone TEXT CHECK (" + condition + "))"),
        true);
    first.execute();
    assertThat(first.database.listConflicts()).isEmpty();
    assertThat(first.query("SELECT * FROM places")).isEqualTo("[]");
  }
}
