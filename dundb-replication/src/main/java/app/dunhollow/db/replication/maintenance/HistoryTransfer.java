package app.dunhollow.db.replication.maintenance;

import static app.dunhollow.db.replication.log.RefusedInputException.checkInput;

import app.dunhollow.db.replication.fetch.FetchScheduler;
import app.dunhollow.db.replication.fetch.RecordRepair;
import app.dunhollow.db.replication.log.Ancestry;
import app.dunhollow.db.replication.log.Coverage;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.EntryItem;
import app.dunhollow.db.replication.log.EntryLog;
import app.dunhollow.db.replication.log.LogItem;
import app.dunhollow.db.replication.objects.CommitParts;
import app.dunhollow.db.replication.proto.HistoryReply;
import app.dunhollow.db.replication.proto.HistoryRequest;
import app.dunhollow.db.replication.proto.ObjectPurpose;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.session.SyncComponent;
import app.dunhollow.db.replication.session.SyncSession;
import app.dunhollow.db.replication.session.SyncSessionTable;
import app.dunhollow.db.replication.snapshot.CheckpointSlot;
import app.dunhollow.db.replication.state.EntryValidator;
import app.dunhollow.db.replication.state.ObjectLookup;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.state.SnapshotRequirement;
import app.dunhollow.db.replication.store.CorruptRecordException;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.util.AbstractList;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the snapshots of a device's log by the signed commits for which they stand, because only
 * those prove which rows are right. Each host or writer is asked once per session, and the log
 * changes only when one of them has sent all commits. A device that must not receive them uses
 * {@link ReplayedSnapshots}. See journal/table-repair.md.
 */
public final class HistoryTransfer implements SyncComponent {
  private static final int REPLY_BYTES = 512 * 1024;

  /** Bounds the split commits of a reply, which its receiver handles recursively. */
  private static final int REPLY_PART_BYTES = 8 * 1024 * 1024;

  private final ReplicaState state;
  private final SyncSessionTable sessions;
  private final RecordRepair repair;
  private final FetchScheduler fetchScheduler;
  private final Set<SyncSession> askedSessions = new HashSet<>(0);

  private @Nullable SyncSession source;
  private List<EntryId> tips = List.of();
  private final Set<EntryId> missingTips = new HashSet<>(0);
  private int entryCount;
  private boolean erased;

  /** The split commits of the latest reply whose parts are not yet stored. */
  private final Deque<Entry> incompleteCommits = new ArrayDeque<>(0);

  public HistoryTransfer(
      ReplicaState state,
      SyncSessionTable sessions,
      RecordRepair repair,
      FetchScheduler fetchScheduler) {
    this.fetchScheduler = fetchScheduler;
    this.state = state;
    this.sessions = sessions;
    this.repair = repair;
  }

  /** Returns whether a checkpoint has replaced the commits, here or on a peer that was asked. */
  boolean isErased() {
    return erased || state.getAncestry().getErasedPosition() > 0;
  }

  /** Starts a transfer if one is needed. Runs after each commit. */
  @Override
  public void finishPass() {
    if (!state.getGate().isSnapshotSuspected()
        || SnapshotRequirement.appliesToSelf(state)
        || sessions.contains(source)) {
      return;
    }
    tips = state.getAncestry().listSnapshotTips();
    if (tips.isEmpty()
        || (state.getAncestry().getErasedPosition() > 0
            && CheckpointSlot.isLogIndependent(state.getSnapshots()))) {
      state.getGate().setSnapshotSuspected(false);
      return;
    }
    askedSessions.retainAll(sessions);
    for (SyncSession session : sessions) {
      if (state.getMembership().isTrustedForwarder(session.getPeer())
          && askedSessions.add(session)) {
        source = session;
        missingTips.clear();
        missingTips.addAll(tips);
        entryCount = 0;
        incompleteCommits.clear();
        sendRequest(session, 0);
        return;
      }
    }
  }

  @Override
  public void handleMessage(SyncSession session, SyncMessage message) {
    switch (message.getKindCase()) {
      case HISTORY_REQUEST -> answerRequest(session, message.getHistoryRequest());
      case HISTORY_REPLY -> handleReply(session, message.getHistoryReply());
      default -> {}
    }
  }

  private void handleReply(SyncSession session, HistoryReply reply) {
    if (session != source || missingTips.isEmpty() || !incompleteCommits.isEmpty()) {
      return;
    }
    for (Entry entry :
        new EntryValidator(state, session.getPeer()).authenticateEntries(reply.getEntriesList())) {
      checkInput(
          !entry.isControl() && state.getAncestry().mayContainEntry(entry.getId()),
          "History has an entry outside of the requested commits");
      EntryValidator.checkAccepted(
          state.getMembership().couldCommit(entry.getAuthor(), entry.needsAdmin()),
          entry.getAuthor());
      state.getStore().putBytes(RecordType.HISTORY.createKey(entryCount++), entry.toByteString());
      missingTips.remove(entry.getId());
      if (entry.getPartBytes() > 0
          && ObjectLookup.findById(state, CommitParts.createSetId(entry.getId())) == null) {
        incompleteCommits.add(entry);
      }
    }
    erased |= reply.getErased();
    continueTransfer(session, reply.getPosition());
  }

  private void continueTransfer(SyncSession session, long nextPosition) {
    if (!incompleteCommits.isEmpty()) {
      fetchNextParts(session, nextPosition);
    } else if (missingTips.isEmpty()) {
      state.getRewrite().replaceSnapshots(new StoredEntries());
    } else if (nextPosition == 0) {
      source = null;
    } else {
      sendRequest(session, nextPosition);
    }
  }

  private void fetchNextParts(SyncSession session, long nextPosition) {
    fetchScheduler.addSource(
        state.getParts().beginDownload(incompleteCommits.element()),
        session.getChannel(),
        ObjectPurpose.REPAIR,
        0,
        /* urgent= */ true,
        new FetchScheduler.Listener() {
          @Override
          public void onComplete() {
            state.getParts().endDownload(incompleteCommits.remove());
            continueTransfer(session, nextPosition);
          }

          @Override
          public void onFailure() {
            source = null;
          }
        });
  }

  private void answerRequest(SyncSession session, HistoryRequest request) {
    HistoryReply reply = HistoryReply.getDefaultInstance();
    try {
      if (session.isTrusted()
          && !SnapshotRequirement.appliesTo(session.getPeer(), state)
          && session.getChannel().getStream().isWritable()) {
        reply = readHistory(state.getLog(), request);
      }
    } catch (CorruptRecordException e) {
      repair.scheduleRepair(e);
    }
    session.getChannel().sendMessage(SyncMessage.newBuilder().setHistoryReply(reply));
  }

  private static HistoryReply readHistory(EntryLog log, HistoryRequest request) {
    Ancestry ancestry = log.getAncestry();
    if (ancestry.getErasedPosition() > 0) {
      return HistoryReply.newBuilder().setErased(true).build();
    }
    Coverage coverage = new Coverage(ancestry);
    long endPosition = 0;
    for (EntryId tip : EntryId.fromMessages(request.getTipsList())) {
      if (!coverage.addEntry(tip)) {
        return HistoryReply.getDefaultInstance();
      }
      endPosition = Math.max(endPosition, ancestry.findPosition(tip));
    }
    long position = request.getPosition();
    checkInput(
        position >= 0 && position < endPosition,
        "History position is outside of the requested commits");
    if (ancestry.listSnapshotTips().stream().anyMatch(coverage::containsEntry)) {
      return HistoryReply.getDefaultInstance();
    }
    HistoryReply.Builder reply = HistoryReply.newBuilder();
    long partBytes = 0;
    for (LogItem item : log.readItems(position + 1, REPLY_BYTES)) {
      if (partBytes > REPLY_PART_BYTES) {
        break;
      }
      position++;
      if (item instanceof EntryItem entry) {
        partBytes += entry.getPartBytes();
        if (coverage.containsItem(item)) {
          reply.addEntries(entry.getEntry());
        }
      } else if (coverage.containsItem(item)) {
        return HistoryReply.getDefaultInstance();
      }
    }
    return reply.setPosition(position < endPosition ? position : 0).build();
  }

  private void sendRequest(SyncSession session, long position) {
    HistoryRequest.Builder request =
        HistoryRequest.newBuilder().addAllTips(EntryId.toMessages(tips)).setPosition(position);
    session.getChannel().sendMessage(SyncMessage.newBuilder().setHistoryRequest(request));
  }

  /** The received entries, which need not fit the heap. */
  private final class StoredEntries extends AbstractList<ByteString> {
    @Override
    public ByteString get(int index) {
      return state.getStore().getBytes(RecordType.HISTORY.createKey(index));
    }

    @Override
    public int size() {
      return entryCount;
    }
  }
}
