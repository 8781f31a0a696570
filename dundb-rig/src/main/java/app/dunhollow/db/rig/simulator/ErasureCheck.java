package app.dunhollow.db.rig.simulator;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.SymmetricKey;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.core.state.SnapshotInstaller;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.ErasedItem;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.proto.CheckpointNotice;
import app.dunhollow.db.replication.proto.LogRecord;
import app.dunhollow.db.replication.proto.SignedEntry;
import app.dunhollow.db.replication.proto.SnapshotRecord;
import app.dunhollow.db.replication.proto.SnapshotState;
import app.dunhollow.db.replication.snapshot.Manifest;
import app.dunhollow.db.replication.snapshot.SnapshotCipher;
import app.dunhollow.db.replication.snapshot.SnapshotStore;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import app.dunhollow.db.replication.state.Frontiers;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import app.dunhollow.db.tables.GroupDatabase;
import app.dunhollow.db.tables.query.StatementResult;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Checks each erasure of one group in the commit that makes it. It merges the checkpoint into empty
 * tables, and reads them with SQL, so it relies on no comparison or coverage of the product.
 */
final class ErasureCheck {
  /**
   * The {@code writes} that {@code replica} has erased in favor of a checkpoint with {@code
   * chunks}.
   */
  private record Erasure(
      String replica, Manifest manifest, List<ByteString> chunks, BitSet writes) {}

  private final SimulatedGroup group;
  private final Map<ByteString, Set<MachineId>> hostsBySnapshot = new HashMap<>();
  private final Map<ByteString, MachineId> buildersBySnapshot = new HashMap<>();
  private final Map<ByteString, BitSet> writesBySnapshot = new HashMap<>();
  private final Set<ByteString> noticeHashes = new HashSet<>();

  /** The checkpoints that were certified by a device that knew of no host. */
  private final Set<ByteString> hostlessIds = new HashSet<>();

  private final Set<ByteString> certifiedIds = new HashSet<>();

  /** Each waits for a running device that has its key. */
  private final List<Erasure> uncheckedErasures = new ArrayList<>();

  ErasureCheck(SimulatedGroup group) {
    this.group = group;
  }

  /**
   * Reads the records at {@code keys}, which {@code replica} has just committed to {@code store}.
   */
  void recordCommit(SimulatedReplica replica, RecordStore store, Set<ByteString> keys) {
    for (ByteString key : keys) {
      if (RecordType.LOG.matchesKey(key)) {
        recordItem(replica, store.getMessageOrEmpty(key, LogRecord.parser()));
      } else if (RecordType.SNAPSHOT.matchesKey(key)
          && replica instanceof HostReplica
          && store.getMessageOrEmpty(key, SnapshotState.parser()).getComplete()) {
        SnapshotRecord record =
            store.getMessage(
                RecordType.MANIFEST.createKey(RecordType.readNumber(key)), SnapshotRecord.parser());
        hostsBySnapshot
            .computeIfAbsent(
                new Manifest(group.getId(), SnapshotStore.readManifest(record)).getId(),
                unused -> new HashSet<>())
            .add(replica.getId());
      }
    }
    // A repair rewrites only one of the two copies.
    ByteString rangesKey = RecordType.ERASED_RANGES.createKey(0);
    if (keys.contains(rangesKey)
        && keys.contains(RecordType.ERASED_RANGES.createKey(1))
        && store.isReadable(rangesKey)) {
      recordErasure(replica, store);
    }
  }

  /** Checks the erasures whose checkpoints a running device can decrypt. */
  void checkErasures() {
    uncheckedErasures.removeIf(this::tryCheckErasure);
  }

  private void recordItem(SimulatedReplica replica, LogRecord item) {
    SignedEntry entry = RefusedInputException.parseInput(SignedEntry.parser(), item.getEntry());
    if (entry.getKind() != Entry.KIND_NOTICE || !noticeHashes.add(item.getHash())) {
      return;
    }
    CheckpointNotice notice =
        RefusedInputException.parseInput(CheckpointNotice.parser(), entry.getPayload());
    ByteString id = notice.getSnapshotId();
    World world = group.world;
    world.trace.logEvent(replica + " writes a " + notice.getKind().name() + " for " + formatId(id));
    switch (notice.getKind()) {
      case PROPOSAL -> {
        buildersBySnapshot.put(id, replica.getId());
        world.trace.countState(RareState.CHECKPOINT_PROPOSED);
      }
      case CERTIFICATE -> {
        certifiedIds.add(id);
        if (group.readMembership(List.of(replica)).getHosts().isEmpty()) {
          hostlessIds.add(id);
        }
        world.trace.countState(
            replica.getId().equals(buildersBySnapshot.get(id))
                ? RareState.CHECKPOINT_CERTIFIED_BY_BUILDER
                : RareState.CHECKPOINT_CERTIFIED_BY_SECOND_WRITER);
      }
      default -> {
        world.trace.countState(RareState.CHECKPOINT_OBJECTED);
        checkLater(
            Invariant.EQUAL_WRITES_EQUAL_ROWS,
            world.invalidSnapshotAuthors.contains(buildersBySnapshot.get(id)),
            replica + " objects to the valid checkpoint " + formatId(id));
      }
    }
  }

  private void recordErasure(SimulatedReplica replica, RecordStore store) {
    StoredSnapshot snapshot = new SnapshotStore(group.getId(), store).getBySlot(ErasedItem.SLOT);
    ByteString id = snapshot.getManifest().getId();
    World world = group.world;
    world.trace.logEvent(replica + " erases below " + formatId(id));
    world.trace.countState(
        replica instanceof HostReplica ? RareState.ERASED_ON_HOST : RareState.ERASED_ON_DEVICE);
    checkLater(
        Invariant.ERASURE_LOSES_NOTHING,
        certifiedIds.contains(id),
        replica + " has erased below the uncertified " + formatId(id));
    int hostCount = hostsBySnapshot.getOrDefault(id, Set.of()).size();
    checkLater(
        Invariant.ERASURE_LOSES_NOTHING,
        hostlessIds.contains(id) || hostCount > world.scenario.hostCount() / 2,
        replica
            + " has erased below "
            + formatId(id)
            + ", which "
            + hostCount
            + " hosts have stored");
    BitSet writes = new BitSet();
    StoredLog.listErasedHashes(store)
        .forEach(
            hash -> group.ledger.findWrite(hash).ifPresent(write -> writes.set(write.number())));
    List<ByteString> chunks =
        IntStream.range(0, snapshot.getManifest().getChunkCount())
            .mapToObj(snapshot::readChunk)
            .toList();
    uncheckedErasures.add(new Erasure(replica.toString(), snapshot.getManifest(), chunks, writes));
    world.scheduler.execute(this::checkErasures);
  }

  private boolean tryCheckErasure(Erasure erasure) {
    ByteString id = erasure.manifest().getId();
    BitSet shown =
        writesBySnapshot.computeIfAbsent(
            id,
            unused ->
                group.getDevices().stream()
                    .filter(device -> device.machine.isResponsive() && device.hasFounding())
                    .map(
                        device ->
                            device.getReplica().getKeyRing().findKey(erasure.manifest().getKeyId()))
                    .filter(Objects::nonNull)
                    .findFirst()
                    .map(key -> readWrites(erasure, key))
                    .orElse(null));
    if (shown != null) {
      BitSet missing = WriteLedger.findMissing(erasure.writes(), shown);
      Invariant.ERASURE_LOSES_NOTHING.check(
          missing.isEmpty(),
          () ->
              erasure.replica() + " has erased " + missing + ", which " + formatId(id) + " lacks");
    }
    return shown != null;
  }

  /** Returns the writes that the checkpoint shows; none if it is invalid. */
  private BitSet readWrites(Erasure erasure, SymmetricKey key) {
    World world = group.world;
    world.trace.countState(RareState.CHECKPOINT_DECODED);
    SnapshotCipher cipher = new SnapshotCipher(erasure.manifest(), key, erasure.chunks().get(0));
    Path file =
        world.directory.resolve(
            "checkpoint" + world.groups.indexOf(group) + "-" + writesBySnapshot.size() + ".db");
    BitSet writes = new BitSet();
    try (GroupDatabase tables =
        new GroupDatabase(
            file,
            group.getId(),
            group.getFounding().getFounder(),
            new Environment(world.scheduler, new Random(0), new VirtualScheduler()),
            changes -> {})) {
      SnapshotInstaller installer =
          tables.beginSnapshot(
              cipher.getHeader(), Frontiers.countCommits(erasure.manifest().getFrontier()));
      for (int index = 1; index < erasure.chunks().size(); index++) {
        installer.installChunk(index, cipher.decryptChunk(index, erasure.chunks().get(index)));
      }
      if (installer.finish()) {
        tables.commit(new TreeMap<>(Bytes.ORDER));
        StatementResult.readFrom(tables.openCursor("SELECT id FROM writes", List.of()), false)
            .rows()
            .forEach(row -> writes.set(((Long) requireNonNull(row[0])).intValue()));
      }
    }
    return writes;
  }

  /** The product would take a violation inside its commit for a failure of that commit. */
  private void checkLater(Invariant invariant, boolean holds, String detail) {
    if (!holds) {
      group.world.scheduler.execute(() -> invariant.check(false, () -> detail));
    }
  }

  private static String formatId(ByteString snapshotId) {
    return "checkpoint " + Bytes.encodeText(snapshotId.substring(0, 3));
  }
}
