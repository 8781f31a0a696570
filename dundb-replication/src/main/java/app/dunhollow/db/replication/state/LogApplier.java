package app.dunhollow.db.replication.state;

import app.dunhollow.db.core.crypto.SymmetricKey;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.state.ReplicatedState;
import app.dunhollow.db.core.state.SnapshotSource;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.keys.KeyRing;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryItem;
import app.dunhollow.db.replication.log.EntryLog;
import app.dunhollow.db.replication.log.LogItem;
import app.dunhollow.db.replication.log.SnapshotItem;
import app.dunhollow.db.replication.membership.AdmissionOrder;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.membership.wire.InvitationRecord;
import app.dunhollow.db.replication.objects.CommitParts;
import app.dunhollow.db.replication.proto.DeletionState;
import app.dunhollow.db.replication.snapshot.CheckpointSlot;
import app.dunhollow.db.replication.snapshot.Manifest;
import app.dunhollow.db.replication.snapshot.SnapshotStore;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import app.dunhollow.db.replication.store.CorruptRecordException;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decrypts log items and merges them into a device's tables. An item whose key has not arrived,
 * whose kind or format this release does not know, or that needs a longer history, is remembered
 * and tried again. Later items wait only for one that needs an upgrade, which can take months and
 * may define their tables; see {@link LaterFormats}.
 */
public final class LogApplier {
  /** For an item outside the log. If it cannot be applied, it is tried again when it returns. */
  static final long DETACHED_POSITION = 0;

  /** Stored instead of a key id for an item that waits for a later release. */
  private static final ByteString UPGRADE_MARKER = ByteString.copyFrom(new byte[1]);

  private final GroupId groupId;
  private final MachineId self;
  private final ConcurrentCommits concurrentCommits;

  private final Predicate<MachineId> isOwnAuthor;
  private final SnapshotApplier snapshotApplier;
  private final EntryLog log;
  private final RecordStore store;
  private final SnapshotStore snapshots;
  private final CommitParts parts;
  private final Gate gate;
  private final DeletionProgress deletion;
  private final ReplicatedState tables;
  private final DropAuthorizations drops;
  private final Supplier<Membership> getMembership;

  /** Log position to the missing key's id, which is empty if the entry waits for no key. */
  private final SortedMap<Long, ByteString> unappliedItems = new TreeMap<>();

  /** The key ids of {@link #unappliedItems}. Each stays until the retry after its key's arrival. */
  private final Set<ByteString> awaitedKeyIds = new HashSet<>();

  private final List<CorruptRecordException> readFailures = new ArrayList<>(0);

  /** The unapplied items that have a corrupt record. */
  private final Set<Long> unreadablePositions = new HashSet<>();

  private final LaterFormats laterFormats;
  private Predicate<MachineId> isRemoved = author -> false;

  private boolean hasUnknownControlRecord;
  private Supplier<@Nullable InvitationRecord> findOwnInvitation = () -> null;

  /** The least commit count for which an unapplied commit waits, if any does. */
  private @Nullable BigInteger awaitedCommitCount;

  private long invalidSnapshotPosition;

  LogApplier(
      GroupId groupId,
      Machine machine,
      EntryLog log,
      RecordStore store,
      SnapshotStore snapshots,
      CommitParts parts,
      Gate gate,
      DeletionProgress deletion,
      ReplicatedState tables,
      Supplier<Membership> getMembership) {
    this.getMembership = getMembership;
    this.groupId = groupId;
    self = machine.identity().getId();
    isOwnAuthor = machine::hasKey;
    concurrentCommits =
        new ConcurrentCommits(
            log,
            groupId,
            machine,
            this::decryptCommit,
            this::isWaitingForUpgrade,
            readFailures::add);
    snapshotApplier = new SnapshotApplier(snapshots, tables, machine.environment().scheduler());
    this.log = log;
    this.store = store;
    this.snapshots = snapshots;
    this.parts = parts;
    this.gate = gate;
    this.deletion = deletion;
    this.tables = tables;
    tables.setIdentities(
        machine.listIdentities(), () -> AdmissionOrder.listDevices(getMembership.get()));
    drops = new DropAuthorizations(groupId, tables);
    laterFormats = new LaterFormats(log.getAncestry());
    store.scanBytes(
        RecordType.UNAPPLIED,
        0,
        (key, keyId) -> unappliedItems.put(RecordType.readNumber(key), keyId) == null);
    unappliedItems.values().stream().filter(LogApplier::isKeyId).forEach(awaitedKeyIds::add);
    unappliedItems.keySet().stream()
        .filter(this::isWaitingForUpgrade)
        .findFirst()
        .ifPresent(position -> laterFormats.addBlockingItem(null, position));
  }

  /**
   * Returns whether an item waits for a content key whose id matches {@code filter}. A corrupt item
   * matches every filter, because its key is unknown.
   */
  public boolean isWaitingForKey(Predicate<ByteString> filter) {
    return !unreadablePositions.isEmpty()
        || (!unappliedItems.isEmpty()
            && unappliedItems.values().stream()
                .anyMatch(keyId -> isKeyId(keyId) && filter.test(keyId)));
  }

  public LaterFormats getLaterFormats() {
    return laterFormats;
  }

  /** Returns a view of the tables, or null unless {@link #hasAppliedLog}. */
  public @Nullable SnapshotSource openSnapshot() {
    return hasAppliedLog() ? tables.openSnapshot() : null;
  }

  /**
   * Returns whether the tables hold exactly the items up to {@link LaterFormats#listAppliedTips}.
   */
  public boolean hasAppliedLog() {
    return unappliedItems.size() == laterFormats.countSkippedCommits()
        && !hasUnknownControlRecord
        && !isSuspended()
        && !gate.isRebuilding();
  }

  /** Returns a view of the tables, whatever items they hold, or null. */
  public @Nullable SnapshotSource openAnySnapshot() {
    return tables.openSnapshot();
  }

  public SnapshotApplier getSnapshotApplier() {
    return snapshotApplier;
  }

  /** Verifies {@code snapshot} in slices, and prepares a short merge of it in {@code onEnd}. */
  public void prepareMerge(
      StoredSnapshot snapshot,
      SymmetricKey key,
      Supplier<KeyRing> getKeyRing,
      Executor executor,
      Runnable onEnd) {
    snapshotApplier.verifyInSlices(
        snapshot,
        key,
        () -> concurrentCommits.trackCommits(snapshot.getManifest(), getKeyRing),
        executor,
        onEnd);
  }

  /**
   * Returns false if {@code snapshot} is invalid, and must not enter the log. One whose {@code key}
   * is null or whose format is unknown is verified when it can be applied.
   */
  boolean acceptsSnapshot(StoredSnapshot snapshot, @Nullable SymmetricKey key) {
    boolean partlyInstalled = snapshot.getState().getPartlyInstalled();
    if (!partlyInstalled || key == null) {
      if (!snapshotApplier.isVerified(snapshot)) {
        snapshot.verifyChunks();
      }
      snapshotApplier.discardEarlyInstall();
    }
    return key == null
        ? !partlyInstalled
        : snapshotApplier.hasUnknownFormat(snapshot, key)
            || snapshotApplier.verifySnapshot(snapshot, key);
  }

  /** Returns the first log item that is a snapshot which failed its deferred verification, or 0. */
  long getInvalidSnapshotPosition() {
    return invalidSnapshotPosition;
  }

  DropAuthorizations getDrops() {
    return drops;
  }

  void applyControlRecords(Membership membership, KeyRing keyRing) {
    hasUnknownControlRecord = membership.hasUnknownRecord();
    isRemoved = membership::isRemoved;
    findOwnInvitation = () -> membership.findInvitationOf(self);
    // The records that authorize the drops of a snapshot enter the log only together with it.
    if (snapshots.getPartlyInstalled() == null) {
      drops.readRecords(membership, keyRing);
    }
  }

  void clearTables() {
    tables.clear();
  }

  void clearTablesForReplay() {
    tables.clearForReplay();
  }

  void replaceTables(Runnable replay) {
    tables.replaceTables(replay);
  }

  /**
   * Returns false if a replay could lose rows of the item at {@code position}, or of later ones.
   */
  boolean canReplayItem(long position, KeyRing keyRing) {
    try {
      return laterFormats.isSkipped(position) || !hasUnknownFormat(log.getItem(position), keyRing);
    } catch (CorruptRecordException e) {
      readFailures.add(e);
      return false;
    }
  }

  private boolean hasUnknownFormat(LogItem item, KeyRing keyRing) {
    if (item instanceof SnapshotItem snapshotItem) {
      StoredSnapshot snapshot = snapshots.getBySlot(snapshotItem.getSlot());
      snapshot.verifyChunks();
      SymmetricKey key = keyRing.findKey(snapshot.getManifest().getKeyId());
      return key != null && snapshotApplier.hasUnknownFormat(snapshot, key);
    }
    Entry entry = ((EntryItem) item).parseEntry(groupId);
    SymmetricKey key = keyRing.findKey(entry.getKeyId());
    return key != null
        && !entry.isControl()
        && tables.hasUnknownCommitFormat(decryptCommit(key, entry));
  }

  void applyCommit(Entry entry, long position, KeyRing keyRing) {
    if (position > laterFormats.getBlockingPosition()) {
      deferItem(position, UPGRADE_MARKER);
    } else if ((invalidSnapshotPosition != 0 && position > invalidSnapshotPosition)
        || isRetryDue(keyRing)
        || mayLackDeletion(entry)) {
      // It may depend on a deferred snapshot, with which it will be applied or detached.
      deferItem(position, ByteString.EMPTY);
    } else {
      mergeCommit(entry, position, keyRing);
    }
  }

  /** Returns whether the key of a deferred item, possibly an invalid snapshot, has arrived. */
  private boolean isRetryDue(KeyRing keyRing) {
    return !awaitedKeyIds.isEmpty()
        && awaitedKeyIds.stream().anyMatch(keyId -> keyRing.findKey(keyId) != null);
  }

  /** Returns whether an unreadable snapshot may hold the deletion of a value in {@code entry}. */
  private boolean mayLackDeletion(Entry entry) {
    InvitationRecord invitation = unreadablePositions.isEmpty() ? null : findOwnInvitation.get();
    return invitation != null
        && invitation.getRequiresSnapshot()
        && SnapshotRequirement.excludesEntry(
            invitation, entry.getId().chain(), entry.getId().sequence());
  }

  private void mergeCommit(Entry entry, long position, KeyRing keyRing) {
    if (isSuspended()) {
      return;
    }
    if (entry.isNotice()) {
      markApplied(position);
      return;
    }
    boolean byAdmin = entry.needsAdmin();
    if (!entry.isKnownCommit() || laterFormats.followsSkippedCommit(entry.getAuthor(), position)) {
      deferUntilUpgrade(entry, position);
      return;
    }
    SymmetricKey key = keyRing.findKey(entry.getKeyId());
    if (key == null) {
      deferItem(position, entry.getKeyId());
      if (position != DETACHED_POSITION
          && isRemoved.test(entry.getAuthor())
          && !keyRing.isObtainable(entry.getKeyId())) {
        laterFormats.skipCommit(entry.getId(), position);
      }
      return;
    }
    ByteString payload;
    try {
      payload = decryptCommit(key, entry);
    } catch (CorruptRecordException e) {
      deferUnreadable(position, e);
      return;
    }
    if (tables.hasUnknownCommitFormat(payload)
        || (laterFormats.hasSkippedLaterFormat()
            && tables.hasUndefinedTable(entry.getAuthor(), payload))) {
      deferUntilUpgrade(entry, position);
      return;
    }
    BigInteger commitCount = tables.getRequiredCommitCount(payload);
    if (commitCount.signum() > 0 && !hasCommitCount(commitCount)) {
      awaitedCommitCount =
          awaitedCommitCount == null ? commitCount : commitCount.min(awaitedCommitCount);
      deferItem(position, ByteString.EMPTY);
      if (position != DETACHED_POSITION && isRemoved.test(entry.getAuthor())) {
        laterFormats.skipCommit(entry.getId(), position);
      }
      return;
    }
    markApplied(position);
    if (SnapshotCoverage.mayCoverEntry(log.getAncestry(), entry.getId(), position)
        || (position < log.getEnd() && CheckpointSlot.coversEntry(snapshots, log, entry.getId()))) {
      tables.applyCoveredCommit(entry.getAuthor(), payload, byAdmin);
    } else {
      tables.applyCommit(entry.getAuthor(), payload, byAdmin);
    }
    if (byAdmin) {
      drops.readRecords(getMembership.get(), keyRing);
    }
  }

  boolean isWaitingForCommits() {
    return awaitedCommitCount != null;
  }

  /** Applies the commits that waited for the present commit count. */
  void handleLongerHistory(KeyRing keyRing) {
    if (awaitedCommitCount != null && hasCommitCount(awaitedCommitCount)) {
      retryUnapplied(keyRing);
    }
  }

  void applySnapshot(
      StoredSnapshot snapshot, long position, @Nullable SymmetricKey key, KeyRing keyRing) {
    if (isSuspended()) {
      return;
    }
    if (key == null) {
      deferItem(position, snapshot.getManifest().getKeyId());
      return;
    }
    if (position > laterFormats.getBlockingPosition()) {
      deferItem(position, UPGRADE_MARKER);
      return;
    }
    if (snapshotApplier.hasUnknownFormat(snapshot, key)) {
      deferUntilUpgrade(snapshot.getManifest(), position);
      return;
    }
    if (!snapshotApplier.verifySnapshot(snapshot, key)) {
      deferItem(position, ByteString.EMPTY);
      invalidSnapshotPosition = invalidSnapshotPosition == 0 ? position : invalidSnapshotPosition;
      return;
    }
    markApplied(position);
    snapshotApplier.mergeSnapshot(
        snapshot, key, concurrentCommits.trackCommits(snapshot.getManifest(), () -> keyRing));
    drops.readRecords(getMembership.get(), keyRing);
  }

  /** Applies the deferred items that have become applicable. */
  void retryUnapplied(KeyRing keyRing) {
    awaitedCommitCount = null;
    beginRetry(keyRing);
    for (Map.Entry<Long, ByteString> unapplied : new TreeMap<>(unappliedItems).entrySet()) {
      boolean isBlocked =
          unapplied.getKey() > laterFormats.getBlockingPosition()
              && isWaitingForUpgrade(unapplied.getKey());
      if (!isBlocked
          && (!isKeyId(unapplied.getValue())
              || keyRing.findKey(unapplied.getValue()) != null
              || !keyRing.isObtainable(unapplied.getValue()))) {
        applyItem(unapplied.getKey(), keyRing);
      }
    }
  }

  /** Rebuilds the cleared tables from every item of the log. */
  void replayLog(KeyRing keyRing) {
    beginRetry(keyRing);
    log.streamPositions().forEach(position -> applyItem(position, keyRing));
  }

  private void beginRetry(KeyRing keyRing) {
    laterFormats.clear();
    awaitedKeyIds.removeIf(keyId -> keyRing.findKey(keyId) != null);
  }

  /** Returns the corrupt records that could not be applied since the last call. */
  public List<CorruptRecordException> takeReadFailures() {
    List<CorruptRecordException> failures = List.copyOf(readFailures);
    readFailures.clear();
    return failures;
  }

  private void applyItem(long position, KeyRing keyRing) {
    try {
      unreadablePositions.remove(position);
      readAndApplyItem(position, keyRing);
    } catch (CorruptRecordException e) {
      deferUnreadable(position, e);
    }
  }

  private void deferUnreadable(long position, CorruptRecordException failure) {
    if (isWaitingForUpgrade(position)) {
      // The later items have waited for it, and continue to.
      laterFormats.addBlockingItem(null, position);
    } else {
      deferItem(position, ByteString.EMPTY);
    }
    readFailures.add(failure);
    unreadablePositions.add(position);
  }

  private void readAndApplyItem(long position, KeyRing keyRing) {
    LogItem item = log.getItem(position);
    if (item instanceof SnapshotItem snapshotItem) {
      StoredSnapshot snapshot = snapshots.getBySlot(snapshotItem.getSlot());
      snapshot.verifyChunks();
      applySnapshot(
          snapshot, position, keyRing.findKey(snapshot.getManifest().getKeyId()), keyRing);
      return;
    }
    Entry entry = ((EntryItem) item).parseEntry(groupId);
    if (entry.isControl()) {
      // It was deferred while it was corrupt.
      markApplied(position);
    } else if (isOwnAuthor.test(entry.getAuthor()) && !unappliedItems.containsKey(position)) {
      // This device wrote it without the items that wait, so a replay must restore it.
      mergeCommit(entry, position, keyRing);
    } else {
      applyCommit(entry, position, keyRing);
    }
  }

  private boolean isWaitingForUpgrade(long position) {
    return UPGRADE_MARKER.equals(unappliedItems.get(position));
  }

  private static boolean isKeyId(ByteString value) {
    return !value.isEmpty() && !value.equals(UPGRADE_MARKER);
  }

  /** The tables of a deleted group stay empty, whatever its log receives. */
  private boolean isSuspended() {
    return deletion.getStage() != DeletionState.Stage.NONE;
  }

  private void deferUntilUpgrade(Entry entry, long position) {
    if (position != DETACHED_POSITION) {
      laterFormats.addCommit(entry.getId(), position, isRemoved.test(entry.getAuthor()));
      deferItem(position, UPGRADE_MARKER);
    }
  }

  /**
   * A snapshot holds other authors' commits too, so it cannot be skipped, only replaced by them.
   */
  private void deferUntilUpgrade(Manifest snapshot, long position) {
    if (position != DETACHED_POSITION) {
      laterFormats.addBlockingItem(snapshot.getAuthor(), position);
      deferItem(position, UPGRADE_MARKER);
      if (isRemoved.test(snapshot.getAuthor())) {
        gate.setSnapshotSuspected(true);
      }
    }
  }

  private void deferItem(long position, ByteString keyId) {
    if (position != DETACHED_POSITION && !keyId.equals(unappliedItems.put(position, keyId))) {
      store.putBytes(RecordType.UNAPPLIED.createKey(position), keyId);
      if (isKeyId(keyId)) {
        awaitedKeyIds.add(keyId);
      }
    }
  }

  private void markApplied(long position) {
    if (unappliedItems.remove(position) != null) {
      store.deleteRecord(RecordType.UNAPPLIED.createKey(position));
    }
  }

  private boolean hasCommitCount(BigInteger commitCount) {
    return Frontiers.countCommits(log.getAncestry().getTipsAfter(0)).compareTo(commitCount) >= 0;
  }

  private ByteString decryptCommit(SymmetricKey key, Entry commit) {
    ByteString plaintext = parts.decryptPayload(commit, key);
    return plaintext == null ? ByteString.EMPTY : plaintext;
  }
}
