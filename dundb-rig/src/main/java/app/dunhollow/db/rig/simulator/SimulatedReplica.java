package app.dunhollow.db.rig.simulator;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.membership.wire.ControlRecord;
import app.dunhollow.db.replication.proto.GateRecord;
import app.dunhollow.db.replication.proto.LogRecord;
import app.dunhollow.db.replication.proto.SignedEntry;
import app.dunhollow.db.replication.proto.SnapshotRecord;
import app.dunhollow.db.replication.proto.SnapshotState;
import app.dunhollow.db.replication.snapshot.Manifest;
import app.dunhollow.db.replication.snapshot.SnapshotStore;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;

/** What one machine stores of one group. It outlives the machine's processes. */
abstract class SimulatedReplica {
  final SimulatedMachine machine;
  final SimulatedGroup group;
  final ExemptionFacts facts;

  /** The records that the product reads with a flipped bit until it overwrites them. */
  final Set<ByteString> corruptKeys = new LinkedHashSet<>();

  /** Whether the log had an unapplied item before its latest truncation at a corrupt record. */
  boolean hasTruncatedUnappliedItem;

  SimulatedReplica(SimulatedMachine machine, SimulatedGroup group) {
    this.machine = machine;
    this.group = group;
    facts = new ExemptionFacts(this, group);
  }

  /** Returns the store of the latest process, without faults; an empty one before it is opened. */
  abstract GroupStore getStore();

  /** Returns the writes that this replica is known to hold; none for a joiner. */
  abstract BitSet getHeldWrites();

  /**
   * Returns the held writes that other machines must accept from this one, given the {@code
   * restricted} authors.
   */
  BitSet getDeliverableWrites(Set<MachineId> restricted) {
    return getHeldWrites();
  }

  /** Requires {@link #hasFounding}. */
  abstract Membership getMembership();

  /** Returns whether the machine runs and holds the founding record. */
  final boolean hasFounding() {
    return machine.isRunning() && !readGate().getFounding().isEmpty();
  }

  /** Returns whether a lost record keeps commits out of the log. */
  final boolean hasDetachedItems() {
    return facts.mayHaveLogGap() && readGate().getLastDetachedNumber() > 0;
  }

  /** Returns the writes of the longest log prefix whose items are all {@code intact}. */
  final BitSet readLogWrites(Predicate<LogRecord> intact) {
    return group.ledger.findWritesWithAncestors(
        StoredLog.readItems(new RecordStore(getStore())).stream()
            .takeWhile(intact)
            .map(LogRecord::getHash)
            .toList());
  }

  /** Returns the entries and objects by key, in the form that all replicas share. */
  final Map<ByteString, ByteString> readContents() {
    Map<ByteString, ByteString> contents = new LinkedHashMap<>();
    for (LogRecord item : readRecords(RecordType.LOG, LogRecord.parser())) {
      if (!item.getEntry().isEmpty()) {
        contents.put(RecordType.LOG.createKey(item.getPosition().getPosition()), item.getEntry());
      }
    }
    for (RecordType type : List.of(RecordType.CHUNK, RecordType.COMMIT_PART)) {
      new RecordStore(getStore())
          .scanBytes(type, 0, (key, object) -> contents.put(key, object) == null);
    }
    return contents;
  }

  /** Returns the writes of each complete snapshot whose author has built no invalid one. */
  final List<BitSet> listSnapshotWrites() {
    RecordStore store = new RecordStore(getStore());
    List<BitSet> writes = new ArrayList<>();
    for (SnapshotRecord record : readRecords(RecordType.MANIFEST, SnapshotRecord.parser())) {
      ByteString stateKey = RecordType.SNAPSHOT.createKey(record.getSlot());
      if (store.getMessageOrEmpty(stateKey, SnapshotState.parser()).getComplete()) {
        Manifest manifest = new Manifest(group.getId(), SnapshotStore.readManifest(record));
        if (!group.world.invalidSnapshotAuthors.contains(manifest.getAuthor())) {
          writes.add(
              group.ledger.findWritesWithAncestors(
                  manifest.getFrontier().stream().map(EntryId::hash).toList()));
        }
      }
    }
    return writes;
  }

  /** Returns the authors of the stored control records that match {@code filter}, valid or not. */
  final Set<MachineId> findControlAuthors(Predicate<ControlRecord> filter) {
    return findControlIds(
        (entry, record) -> filter.test(record) ? entry.getAuthor() : ByteString.EMPTY);
  }

  /** Returns the devices of the stored admissions, valid or not. */
  final Set<MachineId> findAdmittedDevices() {
    return findControlIds((entry, record) -> record.getAdmission().getDevice());
  }

  private Set<MachineId> findControlIds(
      BiFunction<SignedEntry, ControlRecord, ByteString> selectId) {
    Set<MachineId> ids = new HashSet<>();
    for (ByteString id : mapControlRecords(selectId)) {
      if (!id.isEmpty()) {
        ids.add(new MachineId(id));
      }
    }
    return ids;
  }

  /** Returns the stored control records, valid or not. */
  final List<ControlRecord> readControlRecords() {
    return mapControlRecords((entry, record) -> record);
  }

  private <T> List<T> mapControlRecords(BiFunction<SignedEntry, ControlRecord, T> mapper) {
    return readRecords(RecordType.CONTROL, LogRecord.parser()).stream()
        .map(item -> RefusedInputException.parseInput(SignedEntry.parser(), item.getEntry()))
        .map(
            entry ->
                mapper.apply(
                    entry,
                    RefusedInputException.parseInput(ControlRecord.parser(), entry.getPayload())))
        .toList();
  }

  final <T> List<T> readRecords(RecordType type, Parser<T> parser) {
    return new RecordStore(getStore()).readMessages(type, 0, Long.MAX_VALUE, parser);
  }

  final MachineId getId() {
    return machine.getId();
  }

  @Override
  public final String toString() {
    return machine + group.nameSuffix;
  }

  private GateRecord readGate() {
    return new RecordStore(getStore())
        .getMessageOrEmpty(RecordType.GATE.createKey(), GateRecord.parser());
  }
}
