package app.dunhollow.db.replication.maintenance;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.crypto.SymmetricKey;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.state.SnapshotSource;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.ReplicaError;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.proto.DigestAnnouncement;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.proto.TableDigests;
import app.dunhollow.db.replication.session.SyncComponent;
import app.dunhollow.db.replication.session.SyncSession;
import app.dunhollow.db.replication.session.SyncSessionTable;
import app.dunhollow.db.replication.state.LogApplier;
import app.dunhollow.db.replication.state.ReplicaState;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reports a fault if two devices hold the same commits but different rows.
 *
 * <p>A device that has built a snapshot announces its table digests once the group is quiet. Each
 * machine with the same commits forwards the announcement, and each such device digests its own
 * tables in the background. A writer also announces commits that no announcement has covered for an
 * hour.
 */
public final class DigestComparison implements SyncComponent {
  private static final Logger LOG = LoggerFactory.getLogger(DigestComparison.class);
  private static final long QUIET_MILLIS = 10_000;

  /** Bounds the work that other members' announcements cause. */
  private static final long MIN_INTERVAL_MILLIS = 60_000;

  /** Bounds the scans that commits without a snapshot cause. */
  private static final long OWN_INTERVAL_MILLIS = 3_600_000;

  private static final int MAX_ANNOUNCEMENT_BYTES = 256 * 1024;

  /** The {@code digests} are null on a machine that need not or cannot compare them. */
  private record Pending(
      DigestAnnouncement announcement,
      @Nullable TableDigests digests,
      @Nullable SyncSession source,
      long dueMillis) {}

  private final ReplicaState state;
  private final EventLoop loop;
  private final SyncSessionTable sessions;
  private @Nullable Pending pending;
  private ByteString announcedFrontier = ByteString.EMPTY;
  private long nextAcceptMillis = Long.MIN_VALUE;
  private long nextAnnouncementMillis;

  /** The log's total of commit bytes at the latest update, and at the latest announcement. */
  private long observedCommitBytes;

  private long announcedCommitBytes = -1;

  private @Nullable ReplicaError fault;

  /** The source of the forwarded announcement, until one reply has gone back to it. */
  private @Nullable SyncSession replyRecipient;

  public DigestComparison(ReplicaState state, EventLoop loop, SyncSessionTable sessions) {
    this.state = state;
    this.loop = loop;
    this.sessions = sessions;
    nextAnnouncementMillis = loop.getNowMillis() + OWN_INTERVAL_MILLIS;
  }

  /** Returns the difference that the latest comparison found, or null. */
  public @Nullable ReplicaError getFault() {
    return fault;
  }

  /** Call when the rows that the latest comparison read are being replaced. */
  void clearFault() {
    fault = null;
  }

  /** Schedules the announcement of this device's {@code tableDigests} at {@code frontier}. */
  void announceDigests(List<EntryId> frontier, Map<String, Long> tableDigests) {
    DigestAnnouncement announcement = createAnnouncement(hashTips(frontier), tableDigests);
    if (announcement != null) {
      pending = new Pending(announcement, null, null, loop.getNowMillis() + QUIET_MILLIS);
    }
  }

  private @Nullable DigestAnnouncement createAnnouncement(
      ByteString frontierHash, Map<String, Long> tableDigests) {
    ByteString keyId = state.getKeyRing().getEncryptionKeyId();
    if (keyId == null) {
      return null;
    }
    TableDigests digests =
        TableDigests.newBuilder()
            .setDevice(state.getSelf().bytes())
            .putAllDigests(tableDigests)
            .build();
    ByteString ciphertext =
        requireNonNull(state.getKeyRing().findKey(keyId))
            .encrypt(
                digests.toByteString(), frontierHash, state.getMachine().environment().random());
    return DigestAnnouncement.newBuilder()
        .setFrontierHash(frontierHash)
        .setKeyId(keyId)
        .setCiphertext(ciphertext)
        .build();
  }

  @Override
  public void handleMessage(SyncSession session, SyncMessage message) {
    if (message.hasDigests()) {
      handleAnnouncement(session, message.getDigests());
    }
  }

  private void handleAnnouncement(SyncSession source, DigestAnnouncement announcement) {
    if (source.isTrusted()
        && announcement.getReply()
        && announcement.getSerializedSize() <= MAX_ANNOUNCEMENT_BYTES
        && replyRecipient != null
        && announcement.getFrontierHash().equals(announcedFrontier)) {
      replyRecipient.getChannel().sendMessage(SyncMessage.newBuilder().setDigests(announcement));
      replyRecipient = null;
    }
    if (source.isTrusted()
        && loop.getNowMillis() >= nextAcceptMillis
        && announcement.getSerializedSize() <= MAX_ANNOUNCEMENT_BYTES) {
      pending =
          new Pending(announcement, decryptDigests(announcement), source, loop.getNowMillis());
    }
  }

  /** Runs directly after a commit, when the tables hold exactly the log. */
  public void compareDigests() {
    announceIfDue();
    Pending due = pending;
    if (due == null || !loop.pollDeadline(due.dueMillis())) {
      return;
    }
    pending = null;
    ByteString frontierHash = hashTips(state.getAncestry().getTipsAfter(0));
    if (!frontierHash.equals(due.announcement().getFrontierHash())) {
      return;
    }
    if (due.source() != null) {
      nextAcceptMillis = loop.getNowMillis() + MIN_INTERVAL_MILLIS;
    }
    if (!frontierHash.equals(announcedFrontier)) {
      announcedFrontier = frontierHash;
      recordAnnouncement();
      replyRecipient = due.source();
      forwardAnnouncement(due);
    }
    if (due.digests() != null) {
      computeDigests(actual -> compareDigests(due, actual));
    }
  }

  private void announceIfDue() {
    long commitBytes = state.getLog().getCommitBytes();
    if (commitBytes != observedCommitBytes) {
      observedCommitBytes = commitBytes;
      nextAnnouncementMillis = Math.max(nextAnnouncementMillis, loop.getNowMillis() + QUIET_MILLIS);
    }
    if (commitBytes != announcedCommitBytes
        && state.canBuildSnapshot()
        && sessions.stream().anyMatch(session -> session.isTrusted() && session.isActive())
        && loop.pollDeadline(nextAnnouncementMillis)) {
      recordAnnouncement();
      List<EntryId> frontier = state.getAncestry().getTipsAfter(0);
      computeDigests(digests -> announceDigests(frontier, digests));
    }
  }

  private void recordAnnouncement() {
    announcedCommitBytes = observedCommitBytes;
    nextAnnouncementMillis = loop.getNowMillis() + OWN_INTERVAL_MILLIS;
  }

  private void forwardAnnouncement(Pending due) {
    for (SyncSession session : sessions) {
      if (session != due.source() && session.isTrusted() && session.isActive()) {
        session.getChannel().sendMessage(SyncMessage.newBuilder().setDigests(due.announcement()));
      }
    }
  }

  private @Nullable TableDigests decryptDigests(DigestAnnouncement announcement) {
    SymmetricKey key = state.isHost() ? null : state.getKeyRing().findKey(announcement.getKeyId());
    ByteString plaintext =
        key == null
            ? null
            : key.decrypt(announcement.getCiphertext(), announcement.getFrontierHash());
    return plaintext == null
        ? null
        : RefusedInputException.parseInput(TableDigests.parser(), plaintext);
  }

  /** Has no effect unless the tables hold exactly the log. */
  private void computeDigests(Consumer<Map<String, Long>> listener) {
    LogApplier applier = requireNonNull(state.getApplier());
    boolean matchesFrontier =
        applier.getLaterFormats().countSkippedCommits() == 0
            && !state.getDetachedItems().hasItemInTables();
    SnapshotSource source = matchesFrontier ? applier.openSnapshot() : null;
    if (source == null) {
      return;
    }
    Runnable scan =
        () -> {
          try (source) {
            Map<String, Long> actual = source.computeTableDigests();
            loop.execute(() -> listener.accept(actual));
          } catch (StorageException e) {
            LOG.warn(
                "Cannot digest the tables: groupId={}, cause={}",
                state.getGroupId(),
                e.getMessage());
          }
        };
    state.getMachine().environment().scheduler().executeInBackground(scan);
  }

  private void compareDigests(Pending due, Map<String, Long> actual) {
    TableDigests expected = requireNonNull(due.digests());
    Set<String> tableNames = new TreeSet<>(actual.keySet());
    tableNames.addAll(expected.getDigestsMap().keySet());
    tableNames.removeIf(
        name -> Objects.equals(actual.get(name), expected.getDigestsMap().get(name)));
    state.handleTableComparison(tableNames.isEmpty());
    fault = null;
    if (!tableNames.isEmpty()) {
      String message =
          "Another device holds the same commits but different rows: device="
              + Bytes.encodeText(expected.getDevice())
              + ", tables="
              + tableNames;
      LOG.error("{}, groupId={}", message, state.getGroupId());
      fault = new ReplicaError(ReplicaError.TABLES_DIVERGED, message);
      state.getGate().setSnapshotSuspected(state.getAncestry().hasSnapshotAfter(0));
      // The announcer may be the device whose rows are wrong.
      DigestAnnouncement reply = createAnnouncement(due.announcement().getFrontierHash(), actual);
      SyncSession source = requireNonNull(due.source());
      if (reply != null && source.isTrusted() && !due.announcement().getReply()) {
        source
            .getChannel()
            .sendMessage(SyncMessage.newBuilder().setDigests(reply.toBuilder().setReply(true)));
      }
    }
  }

  /** Hashes the tips that determine the rows. Control records decide whether a drop is void. */
  private ByteString hashTips(List<EntryId> frontier) {
    boolean hasDrops = state.getMembership().hasDrops();
    List<ByteString> hashes =
        frontier.stream()
            .filter(tip -> hasDrops || !tip.chain().control())
            .map(EntryId::hash)
            .sorted(Bytes.ORDER)
            .collect(Collectors.toList());
    return Hashes.computeHash(
        "dundb/commit-frontier/1", state.getGroupId().bytes(), ByteString.copyFrom(hashes));
  }
}
