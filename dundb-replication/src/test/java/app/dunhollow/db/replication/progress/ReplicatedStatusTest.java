package app.dunhollow.db.replication.progress;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.membership.Role;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Without hosts, only a writer's copy survives the removal of a commit's author. */
class ReplicatedStatusTest {
  private final TestGroup group = new TestGroup(0, 50);
  private TestMachine reader;
  private TestMachine author;
  private TestMachine otherWriter;

  @BeforeEach
  void addMembers() {
    List<TestMachine> members = group.addMembers(3);
    members.sort(Comparator.comparing(member -> member.identity.getId()));
    reader = members.get(0);
    otherWriter = members.get(1);
    author = members.get(2);
    group.founder.changeRole(reader, Role.READER);
    group.founder.changeRole(author, Role.ADMIN);
    group.waitUntilQuiet();
    group.founder.powerOff();
    group.waitUntilQuiet();
  }

  @Test
  void copyOfAReaderCountsOnlyAfterItsPromotion() {
    otherWriter.powerOff();
    author.writeRow("row");
    group.waitUntilQuiet();

    assertThat(reader.disk.getRows()).contains("row");
    assertThat(author.getStatus().replicated()).isFalse();
    assertThat(author.requestForgetRefusal()).contains("Only readers");

    author.changeRole(reader, Role.WRITER);
    group.assertWithin(5_000, () -> author.getStatus().replicated());
    assertThat(author.requestForgetRefusal()).isNull();
  }

  @Test
  void writersConfirmEachOtherAlthoughAReaderHasTheLeastId() {
    for (TestMachine writer : List.of(author, otherWriter)) {
      writer.writeRow("row of " + writer.identity.getId());

      group.assertWithin(110, () -> writer.getStatus().replicated());
      assertThat(author.disk.getRows()).isEqualTo(otherWriter.disk.getRows());
    }
  }
}
