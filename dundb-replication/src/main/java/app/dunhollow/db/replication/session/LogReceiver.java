package app.dunhollow.db.replication.session;

import static app.dunhollow.db.replication.log.RefusedInputException.checkInput;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.fetch.OrderedMessages;
import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.objects.CommitParts;
import app.dunhollow.db.replication.objects.StoredObjects;
import app.dunhollow.db.replication.progress.Durability;
import app.dunhollow.db.replication.proto.Batch;
import app.dunhollow.db.replication.proto.CommitOffer;
import app.dunhollow.db.replication.proto.LogPosition;
import app.dunhollow.db.replication.proto.LogSummary;
import app.dunhollow.db.replication.state.EntryValidator;
import app.dunhollow.db.replication.state.ReplicaState;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Validates and appends the entries of one session, and verifies the sender's assumptions. */
public final class LogReceiver {
  private static final int MAX_UNPROVED_TIPS = 8_192;

  private final ReplicaState state;
  private final SyncSessionTable sessions;
  private final Durability durability;
  private final MachineId peer;
  private final EntryValidator validator;
  private final LogSender sender;
  private final SnapshotReceiver snapshots;
  private final CommitFilter filter;
  private final OrderedMessages messages;
  private final Channel channel;

  /** Tips of the peer that this machine would seem to hold by their sequence, but cannot prove. */
  private final Set<EntryId> unprovedTips = new LinkedHashSet<>();

  private boolean awaitingRestart;
  private boolean caughtUp;
  private boolean hasCompletedDownload;
  private LogPosition peerPrefix = LogPosition.getDefaultInstance();

  public LogReceiver(
      ReplicaState state,
      SyncSessionTable sessions,
      Durability durability,
      Channel channel,
      LogSender sender,
      SnapshotReceiver snapshots,
      CommitFilter filter,
      OrderedMessages messages) {
    this.state = state;
    this.sessions = sessions;
    this.durability = durability;
    this.peer = channel.getPeer();
    this.validator = new EntryValidator(state, peer);
    this.sender = sender;
    this.snapshots = snapshots;
    this.filter = filter;
    this.messages = messages;
    this.channel = channel;
  }

  /** Returns the prefix of the peer's log that has been stored or refused. */
  long getPeerPosition() {
    return peerPrefix.getPosition();
  }

  LogPosition getPeerPrefix() {
    return peerPrefix;
  }

  /** Returns whether this machine holds everything that the peer has announced. */
  boolean isCaughtUp() {
    return caughtUp;
  }

  /** Returns whether the peer's items must be discarded, because they follow a false assumption. */
  boolean isAwaitingRestart() {
    return awaitingRestart;
  }

  /** Returns whether {@code batch} follows a false assumption, and precedes the restart. */
  boolean discardsBatch(Batch batch) {
    return awaitingRestart && !batch.getRestarted();
  }

  /** Notes the tips in {@code summary} that the peer must not assume to be here. */
  void inspectSummary(LogSummary summary) {
    for (EntryId tip : EntryId.fromMessages(summary.getTipsList())) {
      if (hasLaterTip(tip)) {
        proveHeld(tip);
      }
    }
  }

  /** Adds the unproved tips to {@code summary}, with ids from which the peer can locate forks. */
  LogSummary.Builder addUnprovedTips(LogSummary.Builder summary) {
    unprovedTips.removeIf(state.getAncestry()::containsEntry);
    unprovedTips.stream()
        .map(EntryId::chain)
        .distinct()
        .forEach(
            chain ->
                summary.addAllTips(EntryId.toMessages(state.getAncestry().sampleChain(chain))));
    return summary.addAllUnproved(EntryId.toMessages(unprovedTips));
  }

  /** Stores {@code batch}, unless {@link #isAwaitingRestart} holds afterward. */
  void handleBatch(Batch batch) {
    if (discardsBatch(batch)) {
      return;
    }
    List<EntryId> falseAssumptions = EntryId.fromMessages(batch.getAssumedList());
    falseAssumptions.removeIf(this::proveHeld);
    awaitingRestart = !falseAssumptions.isEmpty();
    caughtUp = !awaitingRestart && !batch.getMore();
    if (awaitingRestart) {
      snapshots.discardControls();
      return;
    }
    peerPrefix = batch.getPosition();
    if (batch.getEntriesCount() > 0) {
      checkInput(!snapshots.hasStagedControls(), "Entries follow an incomplete snapshot");
      List<Entry> entries = validator.parseEntries(batch.getEntriesList());
      checkInput(
          entries.stream().allMatch(entry -> entry.getPartBytes() == 0),
          "Batch has a split commit");
      appendEntries(entries, append -> validator.forEachAuthenticated(entries, append));
    }
    if (batch.getWithheldBytes() != 0) {
      filter.refuseForQuota(Integer.toUnsignedLong(batch.getWithheldBytes()));
    }
    if (batch.getStagedEntriesCount() > 0) {
      snapshots.stageControls(batch.getStagedEntriesList());
    }
  }

  void handleCommitOffer(CommitOffer offer) {
    checkInput(!snapshots.hasStagedControls(), "A commit follows an incomplete snapshot");
    List<Entry> entries = validator.authenticateEntries(List.of(offer.getEntry()));
    Entry commit = entries.get(0);
    if (state.getAncestry().containsEntry(commit.getId()) || !acceptsEntry(commit)) {
      filter.recordSkippedEntry(commit);
      messages.declineOffer(CommitParts.createSetId(commit.getId()));
      sender.markHeldByPeer(commit.getId());
      return;
    }
    StoredObjects parts = state.getParts().beginDownload(commit);
    messages.awaitObjects(
        parts, offer.getPushedCount(), () -> {}, () -> queueAppend(commit, parts));
  }

  /**
   * A failed merge ends the session. The parts of a session's first split commit become durable
   * before its merge, so a repeated failure repeats no download. Later ones share store commits.
   */
  private void queueAppend(Entry commit, StoredObjects parts) {
    messages.prefetchParts(this::findNeededCommit);
    if (hasCompletedDownload) {
      channel.queueEvent(
          () ->
              channel.runGuarded(
                  () -> {
                    appendIfIntact(commit, parts);
                    messages.resume();
                  }));
    } else {
      messages.resumeAfterCommit(() -> appendIfIntact(commit, parts));
    }
    hasCompletedDownload = true;
  }

  /** Returns the unauthenticated commit of {@code offer}, unless a part of it may be stored. */
  private @Nullable Entry findNeededCommit(CommitOffer offer) {
    Entry commit = Entry.parse(state.getGroupId(), offer.getEntry());
    return filter.hasRefused()
            || state.getAncestry().containsEntry(commit.getId())
            || state.getParts().isPartial(commit.getId())
        ? null
        : commit;
  }

  /** The next session fetches a part that was damaged on this disk. */
  private void appendIfIntact(Entry commit, StoredObjects parts) {
    if (parts.verifyObjects()) {
      appendEntries(List.of(commit), append -> append.accept(commit));
    } else {
      channel.close();
    }
  }

  /** {@code forEachAuthenticated} passes each of {@code entries} to its argument, or throws. */
  private void appendEntries(List<Entry> entries, Consumer<Consumer<Entry>> forEachAuthenticated) {
    long previousEnd = state.getLog().getEnd();
    AtomicInteger appendedCount = new AtomicInteger();
    forEachAuthenticated.accept(
        entry -> {
          if (!state.getAncestry().containsEntry(entry.getId()) && acceptsEntry(entry)) {
            state.appendReceivedEntry(entry);
            appendedCount.incrementAndGet();
            if (!state.isHost()) {
              durability.recordReceivedItem(peer);
            }
          } else {
            filter.recordSkippedEntry(entry);
          }
          sender.markHeldByPeer(entry.getId());
        });
    if (appendedCount.get() > 0) {
      sessions.recordEntries(peer);
    }

    // Two machines that dialed each other would otherwise return each entry on the other session.
    for (SyncSession sibling : sessions.listSiblings(channel)) {
      entries.forEach(entry -> sibling.getSender().recordSiblingEntry(entry.getId()));
    }
    // A revocation can add a receipt of this machine, which the peer lacks.
    if (state.getLog().getEnd() == previousEnd + appendedCount.get()) {
      sender.skipReceivedItems(previousEnd);
    }
  }

  private boolean acceptsEntry(Entry entry) {
    boolean holdsParents = state.getAncestry().holdsParents(entry);
    if (entry.isControl()) {
      validator.checkControlRecord(entry, state.getMembership());
      filter.checkControlRecord(entry);
    } else if (!filter.acceptsData(
            entry.getAuthor(),
            entry.getId().hash(),
            entry.needsAdmin(),
            entry.getPayload().size() + entry.getPartBytes(),
            state.getMembership())
        || filter.skipsCommit()
        || (!(holdsParents && holdsFirstCommit()) && filter.skipsDependentCommit())) {
      // The parents may be inside a refused snapshot.
      return false;
    }
    checkInput(holdsParents || continuesShorterBranch(entry), "Entry follows a gap in its chain");
    return true;
  }

  /**
   * A sender may have skipped the overwritten start of that branch; see {@link HiddenAncestors}.
   */
  private boolean continuesShorterBranch(Entry entry) {
    return !entry.isControl()
        && entry.getParents().stream()
            .allMatch(parent -> state.getAncestry().containsEntry(parent) || hasLaterTip(parent));
  }

  private boolean hasLaterTip(EntryId id) {
    return state.getAncestry().getTips(id.chain()).stream()
        .anyMatch(own -> own.sequence() > id.sequence());
  }

  /** Without the founder's first tables, a later commit would become visible only in part. */
  private boolean holdsFirstCommit() {
    return state
            .getAncestry()
            .getLastPosition(new ChainId(state.getMembership().getFounding().getFounder(), false))
        > 0;
  }

  private boolean proveHeld(EntryId id) {
    if (state.getAncestry().containsEntry(id)) {
      return true;
    }
    unprovedTips.add(id);
    checkInput(unprovedTips.size() <= MAX_UNPROVED_TIPS, "Peer named too many unknown tips");
    return false;
  }
}
