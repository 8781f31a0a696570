package app.dunhollow.db.replication.state;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.membership.KeyLinks;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.proto.CheckpointNotice;
import app.dunhollow.db.replication.proto.CheckpointState;
import app.dunhollow.db.replication.proto.PendingCheckpoint;
import app.dunhollow.db.replication.store.CorruptRecordException;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The {@link CheckpointState} of one machine, which the notices in its log update. A corrupt record
 * reads as empty, which only delays an erasure.
 */
public final class CheckpointStore {
  /** Twice the proposals of one retention period. Each keeps its snapshot stored. */
  private static final int MAX_PENDING_COUNT = 8;

  public static final int MAX_CERTIFIER_COUNT = 8;

  /** The lists of all pending proposals then take at most 13 MB of this record. */
  public static final int MAX_ATTACHMENT_COUNT = 200_000;

  private static final ByteString KEY = RecordType.CHECKPOINTS.createKey();

  private final RecordStore store;
  private final Clock clock;
  private @Nullable CheckpointState record;
  private int comparisonEpoch;
  private ByteString quotaSnapshotId = ByteString.EMPTY;

  public CheckpointStore(RecordStore store, Clock clock) {
    this.store = store;
    this.clock = clock;
  }

  public CheckpointState getRecord() {
    if (record == null) {
      try {
        record = store.getMessageOrEmpty(KEY, CheckpointState.parser());
      } catch (CorruptRecordException e) {
        record = CheckpointState.getDefaultInstance();
      }
    }
    return record;
  }

  public void saveRecord(CheckpointState.Builder newRecord) {
    CheckpointState built = newRecord.build();
    if (!built.equals(getRecord())) {
      record = built;
      store.putMessage(KEY, built);
    }
  }

  /** Causes a store commit, although the record may be unchanged. */
  public void commitRecord() {
    store.putMessage(KEY, getRecord());
  }

  /** Returns the pending checkpoints, oldest first. */
  public List<PendingCheckpoint> listPending() {
    return getRecord().getPendingList();
  }

  public @Nullable PendingCheckpoint findPending(ByteString snapshotId) {
    return listPending().stream()
        .filter(pending -> getId(pending).equals(snapshotId))
        .findFirst()
        .orElse(null);
  }

  public static ByteString getId(PendingCheckpoint pending) {
    return pending.getProposal().getSnapshotId();
  }

  /** Returns the devices of the member whom no other can remove or demote. */
  public static List<MachineId> listSeniorDevices(Membership membership) {
    return membership.getMembers().stream()
        .limit(1)
        .flatMap(member -> member.devices().stream())
        .collect(Collectors.toList());
  }

  /** Returns the confirmed ones of those devices, each by {@link #findOriginalKey}. */
  public static List<ByteString> listSeniorOriginalKeys(Membership membership) {
    return listSeniorDevices(membership).stream()
        .filter(device -> !membership.isUnconfirmed(device))
        .map(device -> findOriginalKey(membership, device.bytes()))
        .distinct()
        .collect(Collectors.toList());
  }

  /** A restored device stands for its original, which is usually lost. */
  public static ByteString findOriginalKey(Membership membership, ByteString device) {
    return new KeyLinks(membership).findOriginalKey(new MachineId(device)).bytes();
  }

  /** Returns whether this machine must keep the snapshot {@code snapshotId}. */
  public boolean needsSnapshot(ByteString snapshotId) {
    PendingCheckpoint pending = findPending(snapshotId);
    return pending != null && pending.getReview() != PendingCheckpoint.Review.UNUSABLE;
  }

  /** Has no effect unless {@code snapshotId} is pending. */
  public void updatePending(
      ByteString snapshotId, UnaryOperator<PendingCheckpoint.Builder> update) {
    List<PendingCheckpoint> all = new ArrayList<>(listPending());
    all.replaceAll(
        pending ->
            getId(pending).equals(snapshotId)
                ? update.apply(pending.toBuilder()).build()
                : pending);
    savePending(all);
  }

  public void setReview(ByteString snapshotId, PendingCheckpoint.Review review) {
    updatePending(snapshotId, pending -> pending.setReview(review));
  }

  public void removePending(Predicate<PendingCheckpoint> filter) {
    List<PendingCheckpoint> all = new ArrayList<>(listPending());
    all.removeIf(filter);
    savePending(all);
  }

  /**
   * On a writer: returns the checkpoint that a full host takes in place of the commits, or an empty
   * id.
   */
  public ByteString getQuotaSnapshotId() {
    return quotaSnapshotId;
  }

  public void setQuotaSnapshotId(ByteString snapshotId) {
    quotaSnapshotId = snapshotId;
  }

  /** Returns a number that changes whenever a running comparison becomes void. */
  public int getComparisonEpoch() {
    return comparisonEpoch;
  }

  /**
   * Voids the running comparison, and the matches of the snapshots whose ids pass {@code filter}.
   */
  public void repeatComparisons(Predicate<ByteString> filter) {
    comparisonEpoch++;
    listPending().stream()
        .filter(
            pending ->
                pending.getReview() == PendingCheckpoint.Review.MATCHED
                    && filter.test(getId(pending)))
        .forEach(pending -> setReview(getId(pending), PendingCheckpoint.Review.OPEN));
  }

  /** Voids the comparisons, because the tables that they have read can have been wrong. */
  void handleReplay() {
    comparisonEpoch++;
    listPending().forEach(pending -> setReview(getId(pending), PendingCheckpoint.Review.OPEN));
  }

  /**
   * Applies the notice in {@code entry}, which the log has just appended. Ignores a malformed one.
   */
  void addNotice(Entry entry, Membership membership) {
    CheckpointNotice notice;
    try {
      notice = CheckpointNotice.parseFrom(entry.getPayload());
    } catch (InvalidProtocolBufferException e) {
      return;
    }
    ByteString id = notice.getSnapshotId();
    ByteString author = entry.getAuthor().bytes();
    switch (notice.getKind()) {
      case PROPOSAL -> addProposal(author, notice, membership);
      case CERTIFICATE ->
          updatePending(id, pending -> addCertificate(pending, author, notice, membership));
      case OBJECTION -> removePending(pending -> getId(pending).equals(id));
      case UNRECOGNIZED -> {}
    }
  }

  private static PendingCheckpoint.Builder addCertificate(
      PendingCheckpoint.Builder pending,
      ByteString author,
      CheckpointNotice notice,
      Membership membership) {
    List<ByteString> certifiers = new ArrayList<>(pending.getCertifiersList());
    certifiers.remove(author);
    certifiers.add(author);
    if (certifiers.size() > MAX_CERTIFIER_COUNT) {
      List<MachineId> seniorDevices = listSeniorDevices(membership);
      // The latest one stays, because all others can have been removed.
      certifiers.remove(
          certifiers.stream()
              .filter(device -> !seniorDevices.contains(new MachineId(device)))
              .findFirst()
              .filter(device -> !device.equals(author))
              .orElse(certifiers.get(0)));
    }
    pending.clearCertifiers().addAllCertifiers(certifiers);
    List<ByteString> awaited = new ArrayList<>(pending.getAwaitedDevicesList());
    awaited.remove(findOriginalKey(membership, author));
    pending.clearAwaitedDevices().addAllAwaitedDevices(awaited);
    return pending.setStoredByHosts(pending.getStoredByHosts() || notice.getStoredByHosts());
  }

  private void addProposal(ByteString builder, CheckpointNotice notice, Membership membership) {
    if (notice.getSnapshotId().size() != Hashes.LENGTH
        || notice.getAttachmentsCount() > MAX_ATTACHMENT_COUNT
        || findPending(notice.getSnapshotId()) != null) {
      return;
    }
    List<PendingCheckpoint> all = new ArrayList<>(listPending());
    if (all.size() == MAX_PENDING_COUNT) {
      all.remove(selectReplaced(all));
    }
    List<ByteString> awaited = new ArrayList<>();
    if (membership.getHosts().isEmpty()) {
      awaited.addAll(listSeniorOriginalKeys(membership));
      awaited.remove(findOriginalKey(membership, builder));
    }
    // Copying the known fields bounds the size of the record.
    all.add(
        PendingCheckpoint.newBuilder()
            .setProposal(
                CheckpointNotice.newBuilder()
                    .setSnapshotId(notice.getSnapshotId())
                    .setBuiltAtMillis(notice.getBuiltAtMillis())
                    .setIndependent(notice.getIndependent())
                    .setUrgent(notice.getUrgent())
                    .addAllAttachments(notice.getAttachmentsList())
                    .setOmitsAttachments(notice.getOmitsAttachments()))
            .setBuilder(builder)
            .addAllAwaitedDevices(awaited)
            .setReceivedAtMillis(clock.getWallMillis())
            .build());
    saveRecord(
        getRecord().toBuilder()
            .clearPending()
            .addAllPending(all)
            .setPeriodStartMillis(clock.getWallMillis()));
  }

  /**
   * The oldest usable, certified ones stay, so that no rate of proposals prevents an erasure. One
   * that awaits a device goes if a later one does not, because that device may have skipped it.
   */
  private static PendingCheckpoint selectReplaced(List<PendingCheckpoint> all) {
    int heldIndex = all.size() - 1;
    while (heldIndex > 0 && all.get(heldIndex).getAwaitedDevicesCount() > 0) {
      heldIndex--;
    }
    return Stream.of(
            all.stream()
                .filter(pending -> pending.getReview() == PendingCheckpoint.Review.UNUSABLE),
            all.stream().filter(pending -> pending.getCertifiersCount() == 0),
            all.subList(0, heldIndex).stream()
                .filter(pending -> pending.getAwaitedDevicesCount() > 0))
        .flatMap(candidates -> candidates)
        .findFirst()
        .orElse(all.get(all.size() - 1));
  }

  private void savePending(List<PendingCheckpoint> all) {
    saveRecord(getRecord().toBuilder().clearPending().addAllPending(all));
  }
}
