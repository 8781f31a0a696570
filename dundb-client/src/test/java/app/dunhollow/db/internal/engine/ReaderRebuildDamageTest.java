package app.dunhollow.db.internal.engine;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.InvitationOptions;
import app.dunhollow.db.Role;
import app.dunhollow.db.replication.proto.GateRecord;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import org.junit.jupiter.api.Test;

/** Damage to the tables of a reader that has begun to discard a refused commit. */
class ReaderRebuildDamageTest extends VirtualGroupFixture {
  @Test
  void readerRestoresAcceptedRowsWithoutAPeer() throws Exception {
    TestDevice removed = joinGroup();
    TestDevice reader = joinGroup(InvitationOptions.DEFAULT.withRole(Role.READER));
    network.isolateMachine(founder.transport);
    founder.engine.getMembership().removeDevice(removed.identity::getId);
    network.isolateMachine(writer.transport);
    removed.execute("INSERT INTO items (id, amount) VALUES ('refused', '1')");
    assertThat(reader.queryColumn(SELECT_ITEMS)).contains("refused=1");
    network.isolateMachine(removed.transport);
    // This commit must not descend from the refused one, which the founder could then accept.
    writer.execute("INSERT INTO items (id, amount) VALUES ('accepted', '2')");
    network.healLinks(writer.transport, reader.transport);
    scheduler.advanceTime(30_000);
    network.isolateMachine(writer.transport);
    network.healLinks(founder.transport, reader.transport);
    assertThat(scheduler.runUntil(() -> isRebuilding(reader), 30_000)).isTrue();
    assertThat(reader.queryColumn(SELECT_ITEMS)).contains("accepted=2", "refused=1");

    reader.stop();
    zeroPage(reader.file, reader.findRootPage("items"));
    reader.start();
    network.isolateMachine(reader.transport);
    scheduler.advanceTime(30_000);

    assertThat(reader.queryColumn(SELECT_ITEMS)).containsExactly("accepted=2", "rent=amount-10");
  }

  private static boolean isRebuilding(TestDevice device) {
    return new RecordStore(device.database)
        .getMessageOrEmpty(RecordType.GATE.createKey(), GateRecord.parser())
        .getRebuilding();
  }
}
