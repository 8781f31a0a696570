package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.replication.feature.FeatureSet;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.membership.Founding;
import app.dunhollow.db.replication.proto.SignedEntry;
import app.dunhollow.db.replication.proto.SignedManifest;
import app.dunhollow.db.replication.store.RecordType;
import app.dunhollow.db.server.proto.GroupCopy;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class GroupCopiesTest {
  private static final int MAX_BYTES = 1 << 20;
  private static final ByteString OTHER_BYTES = ByteString.copyFromUtf8("other");

  private final VirtualFleet fleet = new VirtualFleet(3);
  private final VirtualFleet.VirtualHost source = fleet.hosts.get(0);
  private final VirtualFleet.VirtualHost receiver = fleet.hosts.get(1);
  private final VirtualDevice founder =
      VirtualDevice.found(fleet, fleet.credential, "x".repeat(20_000));
  private final GroupStore store = source.storage.getStore(founder.groupId);
  private final GroupCopy copy;

  GroupCopiesTest() {
    founder.writeText("second");
    fleet.scheduler.advanceTime(10_000);
    founder.stop();
    fleet.scheduler.advanceTime(30_000);
    copy = GroupCopies.readCopy(founder.groupId, store, MAX_BYTES);
  }

  @Test
  void refilledHostServesAJoinFromItsCopiedSnapshot() {
    eraseReceiver();
    fleet.waitUntil(
        () -> {
          // No session loads the group. The gauge also counts one that is locked until its flush.
          assertThat(fleet.hosts)
              .allMatch(
                  host ->
                      host.readGauge("dundb.loaded.groups")
                          == host.storage.unflushedGroupIds.size());
          return receiver.service.getPendingRepairCount() == 0;
        });

    assertThat(copy.getChunksCount()).isPositive();
    assertThat(
            GroupCopies.readCopy(
                founder.groupId, receiver.storage.getStore(founder.groupId), MAX_BYTES))
        .isEqualTo(copy);
    VirtualDevice joiner = founder.startJoiner();
    fleet.network.cutLinks(joiner.transport, source.transport);
    fleet.network.cutLinks(joiner.transport, fleet.hosts.get(2).transport);
    assertThat(joiner.awaitWritable().texts).isEqualTo(founder.texts);
  }

  @Test
  void alteredCopyIsRefused() throws InvalidProtocolBufferException {
    assertThat(buildRecords(copy, source.key.getId()).get(HostStorage.DIGEST_KEY))
        .isEqualTo(source.storage.findDigest(founder.groupId));
    ByteString alteredEntry =
        SignedEntry.parseFrom(copy.getEntries(0)).toBuilder()
            .setPayload(OTHER_BYTES)
            .build()
            .toByteString();
    ByteString alteredManifest =
        SignedManifest.parseFrom(copy.getManifest()).toBuilder()
            .setSignature(OTHER_BYTES)
            .build()
            .toByteString();
    ByteString otherFounding =
        Founding.create(fleet.operator, List.of(), fleet.credential, fleet.random).toByteString();
    ByteString entryOfStranger =
        Entry.sign(
                founder.groupId,
                fleet.operator,
                Entry.KIND_COMMIT,
                List.of(),
                OTHER_BYTES,
                OTHER_BYTES)
            .toByteString();

    for (GroupCopy.Builder altered :
        List.of(
            copy.toBuilder().setFounding(otherFounding),
            copy.toBuilder().setEntries(0, alteredEntry),
            copy.toBuilder().addEntries(entryOfStranger),
            copy.toBuilder().addEntries(copy.getEntries(0)),
            copy.toBuilder().clearManifest().clearEntries().addEntries(copy.getEntries(2)),
            copy.toBuilder().clearEntries(),
            copy.toBuilder().setManifest(alteredManifest),
            copy.toBuilder().setChunks(0, OTHER_BYTES),
            copy.toBuilder().clearChunks())) {
      assertThatThrownBy(() -> buildRecords(altered.build(), source.key.getId()))
          .isInstanceOf(RefusedInputException.class);
    }
    assertThatThrownBy(() -> buildRecords(copy, fleet.operator.getId()))
        .isInstanceOf(RefusedInputException.class);
  }

  @Test
  void largeOrDamagedGroupIsNotCopied() {
    assertThat(GroupCopies.readCopy(founder.groupId, store, 30_000).getSerializedSize()).isZero();

    for (ByteString value : List.of(OTHER_BYTES, ByteString.EMPTY)) {
      SortedMap<ByteString, ByteString> changes = new TreeMap<>(Bytes.ORDER);
      changes.put(RecordType.LOG.createKey(2), value);
      store.commit(changes);
      assertThat(GroupCopies.readCopy(founder.groupId, store, MAX_BYTES).getSerializedSize())
          .isZero();
    }
  }

  @Test
  void groupThatCannotBeCopiedIsRefilledInASession() {
    founder.start();
    founder.deleteGroup();
    founder.awaitReplicated();
    founder.stop();
    fleet.scheduler.advanceTime(30_000);

    eraseReceiver();

    fleet.awaitSettled(List.of(founder));
  }

  private void eraseReceiver() {
    receiver.kill();
    receiver.storage = new MemoryHostStorage();
    receiver.start();
  }

  private SortedMap<ByteString, ByteString> buildRecords(GroupCopy received, MachineId sender) {
    return GroupCopies.buildRecords(
        fleet.createMachine(receiver.key, receiver.transport),
        new FleetPolicy(fleet.hostList, fleet.environment, FeatureSet.ALL),
        sender,
        founder.groupId,
        received);
  }
}
