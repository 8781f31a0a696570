package app.dunhollow.db.internal.engine;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.InvitationOptions;
import app.dunhollow.db.Role;
import app.dunhollow.db.replication.invitation.Invitation;
import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;

/** A writer's UPDATE attests the INSERT of a member that is removed later. */
class RemovedAuthorTest extends VirtualGroupFixture {
  @Test
  void firstReaderDeliversTheInsertThatAnEarlierUpdateFollows() {
    TestDevice author = joinGroup();
    TestDevice holder = joinGroup();
    String holderId = holder.engine.getStatus().memberId();
    founder.stop();
    author.execute("INSERT INTO items (id, amount) VALUES ('gas', '1')");
    scheduler.advanceTime(30_000);
    writer.execute("UPDATE items SET amount = '2' WHERE id = 'gas'");
    scheduler.advanceTime(30_000);
    writer.stop();
    author.stop();

    holder.stop();
    founder.start();
    founder.engine.getMembership().changeRole(holderId, Role.READER);
    founder.engine.getMembership().removeDevice(() -> author.identity.getId());
    holder.start();
    scheduler.advanceTime(120_000);

    assertThat(founder.queryColumn(SELECT_ITEMS)).containsExactly("gas=2", "rent=amount-10");
  }

  @Test
  void readerWithOnlyTheAuthorsSnapshotDeliversTheUpdatedRow() throws IOException {
    TestDevice reader = joinGroup(InvitationOptions.DEFAULT.withRole(Role.READER));
    reader.stop();
    Files.delete(reader.file);
    TestDevice author = joinGroup(InvitationOptions.DEFAULT.withRole(Role.ADMIN));
    founder.stop();
    author.execute("INSERT INTO items (id, amount) VALUES ('gas', '1')");
    author.execute("UPDATE items SET note = 'edited' WHERE id = 'gas'");
    String invitation =
        author
            .engine
            .getMembership()
            .createInvitation(InvitationOptions.DEFAULT.withRole(Role.READER))
            .text();
    writer.stop();
    reader.openEngine(0).joinGroup(Invitation.parse(invitation));
    scheduler.advanceTime(30_000);
    author.stop();
    writer.start();
    writer.execute("UPDATE items SET amount = '2' WHERE id = 'gas'");
    writer.stop();

    reader.stop();
    founder.start();
    founder.engine.getMembership().removeDevice(() -> author.identity.getId());
    reader.start();
    scheduler.advanceTime(120_000);

    assertThat(founder.queryColumn("SELECT amount || note FROM items WHERE id = 'gas'"))
        .containsExactly("2edited");
  }
}
