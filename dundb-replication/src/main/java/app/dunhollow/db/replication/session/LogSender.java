package app.dunhollow.db.replication.session;

import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.fetch.OfferSender;
import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.log.Coverage;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.EntryItem;
import app.dunhollow.db.replication.log.EntryLog;
import app.dunhollow.db.replication.log.LogItem;
import app.dunhollow.db.replication.log.SnapshotItem;
import app.dunhollow.db.replication.membership.wire.KeyShares;
import app.dunhollow.db.replication.proto.Batch;
import app.dunhollow.db.replication.proto.FrontierRequest;
import app.dunhollow.db.replication.proto.LogPosition;
import app.dunhollow.db.replication.proto.LogSummary;
import app.dunhollow.db.replication.proto.RangeRequest;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.quota.QuotaAllowance;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import app.dunhollow.db.replication.state.ReplicaState;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends the items that one peer lacks, in log order. It reads from the log at its own position, so
 * a slow peer holds no queue in memory.
 *
 * <p>An item is skipped only on proof: the peer's cursor, an id that the peer named, or an
 * assumption that the peer verifies before it accepts anything later.
 */
public final class LogSender {
  /** Resending this much takes less time than the round trip after a false assumption. */
  private static final int MAX_FORK_RESEND_BYTES = 256 * 1024;

  /** How long positions may wait for a batch that is sent for another reason. */
  private static final long POSITION_DELAY_MILLIS = 2_000;

  /** How much longer they wait while batches keep arriving. Each wakes the peer's executor. */
  private static final long BUSY_POSITION_DELAY_MILLIS = 20_000;

  private final ReplicaState state;
  private final EventLoop loop;
  private final SyncSessionTable sessions;
  private final HiddenAncestors hiddenAncestors;
  private final EntryLog log;
  private final Channel channel;
  private final Confirmations confirmations;
  private final OfferSender offers;
  private final QuotaAllowance allowance;
  private final DeletedValueFilter deletedValues;
  private final SmallerSnapshot smallerSnapshot;
  private final List<EntryId> unsentAssumptions = new ArrayList<>();
  private final Set<ChainId> unprovedChains = new HashSet<>();

  /** The latest entry of each chain that the peer has sent on another session. */
  private final Map<ChainId, EntryId> siblingTips = new LinkedHashMap<>(0);

  private final ExpectedEntries expectedEntries = new ExpectedEntries();
  private Coverage peerCoverage;

  /** Kept, so that entries which arrive here by another path are not sent to the peer. */
  private List<EntryId> unknownPeerTips = new ArrayList<>();

  /** Every item up to here has been sent or skipped. */
  private long position;

  private LogPosition announcedPosition = LogPosition.getDefaultInstance();
  private long confirmationRequestedPosition;
  private long positionDeadlineMillis = Long.MAX_VALUE;

  /** Staged control records were sent, and their snapshot has not been offered. */
  private boolean staging;

  private boolean restarted;
  private boolean endAnnounced;
  private long attachmentPosition;
  private List<ByteString> attachedEntries = List.of();

  public LogSender(
      ReplicaState state,
      EventLoop loop,
      SyncSessionTable sessions,
      SnapshotDemand snapshotDemand,
      HiddenAncestors hiddenAncestors,
      Channel channel,
      Confirmations confirmations,
      OfferSender offers) {
    this.state = state;
    this.loop = loop;
    this.sessions = sessions;
    this.hiddenAncestors = hiddenAncestors;
    this.log = state.getLog();
    this.channel = channel;
    this.confirmations = confirmations;
    this.offers = offers;
    this.allowance = new QuotaAllowance(state.getGroupId());
    this.deletedValues =
        new DeletedValueFilter(
            state, sessions, snapshotDemand, channel.getPeer(), this::visitPeerSequences);
    this.smallerSnapshot = new SmallerSnapshot(state, channel, deletedValues);
    this.peerCoverage = new Coverage(log.getAncestry());
  }

  /** Learns what the peer holds. Returns false if only a complete summary can tell. */
  public boolean applySummary(LogSummary summary) {
    if (summary.getRestart()) {
      restart();
    }
    offers.setPeerDownloads(summary.getPartialDownloadsList());
    long cursorPosition = 0;
    if (summary.hasCursor() && log.hasPrefix(summary.getCursor())) {
      cursorPosition = summary.getCursor().getPosition();
      confirmations.recordPeerPositions(cursorPosition, 0);
    } else if (!summary.getComplete()) {
      return false;
    }
    deletedValues.recordSummary(summary);
    unknownPeerTips = EntryId.fromMessages(summary.getTipsList());
    unknownPeerTips.removeIf(peerCoverage::addEntry);
    unprovedChains.clear();
    EntryId.fromMessages(summary.getUnprovedList()).forEach(tip -> unprovedChains.add(tip.chain()));
    if (!staging) {
      assumeAncestors();
      position = peerCoverage.extendPrefix(Math.max(position, cursorPosition), log.getEnd());
      if (!summary.getRestart()
          && log.getAncestry().hasSnapshotAfter(position)
          && estimateBacklogBytes() > EntryBatches.MAX_BYTES) {
        assumeTipsBeforeSnapshots();
        position = peerCoverage.extendPrefix(position, log.getEnd());
      }
      recordPeersLostCommits();
      boolean reachesMajority =
          sessions.stream()
              .anyMatch(session -> session.getChannel() == channel && session.isHostWithMajority());
      if (confirmations.limitConfirmation(position, reachesMajority)) {
        renewConfirmationRequests();
      }
    }
    if (summary.getRestart()) {
      // Each later false assumption would cost another round trip.
      unknownPeerTips.forEach(tip -> unprovedChains.add(tip.chain()));
    }
    return true;
  }

  /** Learns that the peer holds {@code tips}. */
  void recordPeerTips(List<EntryId> tips) {
    Set<ChainId> chains = new HashSet<>();
    tips.forEach(tip -> chains.add(tip.chain()));
    unknownPeerTips.removeIf(tip -> peerCoverage.addEntry(tip) || chains.contains(tip.chain()));
    unknownPeerTips.addAll(tips);
    if (!staging) {
      assumeAncestors();
      position = peerCoverage.extendPrefix(position, log.getEnd());
    }
  }

  void applyRequest(RangeRequest request) {
    recordPeerTips(EntryId.fromMessages(request.getHeldTipsList()));
    expectedEntries.addRange(request.getPosition(), request.getExpectedPrefixesList());
  }

  /** The peer is not caught up until a batch has reached the offered position. */
  void recordOffer() {
    endAnnounced = false;
  }

  /** Tells the peer once the items up to {@code endPosition} have been sent or skipped. */
  void announcePosition(long endPosition) {
    if (!staging && hasSent(endPosition) && announcedPosition.getPosition() < endPosition) {
      sendConfirmation();
    }
  }

  /** Returns the tips after {@code startPosition} that the peer may lack. */
  List<EntryId> listBacklogTips(long startPosition) {
    List<EntryId> tips = log.getAncestry().getTipsAfter(Math.max(position, startPosition));
    tips.removeIf(peerCoverage::containsEntry);
    return tips;
  }

  /** Returns how many of the entries that the peer may lack belong to {@code chain}, in percent. */
  long computeBacklogPercent(ChainId chain) {
    long itemCount =
        Math.min(log.getEnd() - position, peerCoverage.countUncoveredEntries(position));
    return log.getAncestry().getTips(chain).stream().allMatch(peerCoverage::containsEntry)
        ? 0
        : 100 * log.getAncestry().countEntriesAfter(chain, position) / Math.max(1, itemCount);
  }

  /**
   * Starts the stream to a joiner with {@code snapshot}, in place of the entries that it covers.
   */
  public void startWithSnapshot(
      StoredSnapshot snapshot, @Nullable ByteString pushedObjects, List<KeyShares> keyShares) {
    stageControls(snapshot);
    offers.offerJoinSnapshot(snapshot, pushedObjects, keyShares);
    position = peerCoverage.extendPrefix(position, log.getEnd());
  }

  /** Sends the control records of a {@code snapshot} that is sent instead of what it covers. */
  private void stageControls(StoredSnapshot snapshot) {
    snapshot.getManifest().getFrontier().forEach(peerCoverage::addEntry);
    List<EntryItem> controls = log.readControlItems();
    controls.removeIf(item -> !peerCoverage.containsItem(item));
    for (List<ByteString> entries : EntryBatches.splitEntries(controls)) {
      channel.sendMessage(
          SyncMessage.newBuilder()
              .setBatch(
                  Batch.newBuilder()
                      .addAllStagedEntries(entries)
                      .setPosition(announcedPosition)
                      .setMore(true)));
    }
  }

  /** Sends the later {@code entries} in one batch with the entry at {@code entryPosition}. */
  void attachEntries(long entryPosition, List<ByteString> entries) {
    attachmentPosition = entryPosition;
    attachedEntries = List.copyOf(entries);
  }

  void markHeldByPeer(EntryId id) {
    peerCoverage.addEntry(id);
  }

  void recordSiblingEntry(EntryId id) {
    siblingTips.put(id.chain(), id);
  }

  /**
   * The two streams have no common order, so the peer verifies that it still holds those entries.
   */
  private void assumeSiblingEntries() {
    for (EntryId tip : siblingTips.values()) {
      if (!peerCoverage.containsEntry(tip) && peerCoverage.addEntry(tip)) {
        unsentAssumptions.add(tip);
      }
    }
    siblingTips.clear();
  }

  /** Skips the items after {@code previousEnd}, all from the peer, without reading them back. */
  void skipReceivedItems(long previousEnd) {
    if (position == previousEnd) {
      position = log.getEnd();
    }
  }

  /** Returns whether the latest batch reached what was then the end of the log. */
  boolean hasAnnouncedEnd() {
    return endAnnounced;
  }

  /** Returns whether a new sender could continue, given a summary of the peer. */
  boolean isReplaceable() {
    return !staging && !restarted;
  }

  /** Returns whether the latest batch has announced the present end of the log. */
  boolean hasAnnouncedAll() {
    return endAnnounced && announcedPosition.getPosition() == log.getEnd();
  }

  /** Returns whether the peer has named entries that this log lacked. */
  public boolean hasUnknownPeerTips() {
    return !unknownPeerTips.isEmpty();
  }

  List<EntryId> getUnknownPeerTips() {
    return unknownPeerTips;
  }

  /** Returns whether the peer has named or sent every item after {@code startPosition}. */
  boolean isHeldByPeerAfter(long startPosition) {
    return log.getAncestry().getTipsAfter(startPosition).stream()
        .allMatch(peerCoverage::containsEntry);
  }

  /** Returns whether the peer has named, sent or confirmed {@code item}. */
  boolean isHeldByPeer(LogItem item) {
    return peerCoverage.containsItem(item)
        || confirmations.getPeerStoredPosition() >= item.getPosition();
  }

  QuotaAllowance getAllowance() {
    return allowance;
  }

  public DeletedValueFilter getDeletedValues() {
    return deletedValues;
  }

  public long getPosition() {
    return position;
  }

  public boolean hasSentAll() {
    return hasSent(log.getEnd());
  }

  boolean hasSent(long endPosition) {
    return position >= endPosition;
  }

  /** Returns whether the peer has received the start of a snapshot and waits for the rest. */
  boolean isInsideSnapshot() {
    return staging;
  }

  /** Estimates the bytes that are still to be sent, as if all entries had the same size. */
  long estimateBacklogBytes() {
    return estimateBacklogBytes(log.getEnd());
  }

  long estimateBacklogBytes(long endPosition) {
    if (position >= endPosition) {
      return 0;
    }
    long itemCount = endPosition - position;
    return log.countBytes(position, endPosition)
            / itemCount
            * Math.min(itemCount, peerCoverage.countUncoveredEntries(position))
        + (log.getAncestry().hasSnapshotAfter(position)
            ? state.getSnapshots().countLogItemBytes()
            : 0);
  }

  /**
   * Sends the items up to {@code endPosition} while the channel is writable.
   *
   * @param awaitedPosition the peer is asked to confirm positions up to this one at once
   */
  void sendItems(long endPosition, long awaitedPosition) {
    offers.sendLogObjects();
    // A batch cannot announce a position inside an erased range.
    long itemEnd = log.getItemEnd(endPosition);
    while (position < Math.min(itemEnd, log.getEnd())
        && channel.getStream().isWritable()
        && sendNextItems(
            Math.min(itemEnd, expectedEntries.findRangeEnd(position)), awaitedPosition)) {
      offers.sendLogObjects();
    }
    if (hasSentAll()
        && (!endAnnounced
            || confirmationRequestedPosition < awaitedPosition
            || !unsentAssumptions.isEmpty())) {
      sendBatch(Batch.newBuilder(), awaitedPosition);
    }
  }

  /** Sends a batch without entries. */
  void sendConfirmation() {
    sendBatch(Batch.newBuilder(), 0);
  }

  /** Sends a batch without entries if a confirmation or a position is due. */
  void sendPositions() {
    if (confirmations.isReplyOwed()
        || (endAnnounced && channel.getExchanges().getReplies().isReplyOwed())) {
      sendBatch(Batch.newBuilder(), 0);
    } else if (confirmations.arePositionsDue(
        endAnnounced && hasSentAll() ? position - announcedPosition.getPosition() : 0)) {
      if (positionDeadlineMillis == Long.MAX_VALUE) {
        positionDeadlineMillis = loop.getNowMillis() + POSITION_DELAY_MILLIS;
      }
      long quietMillis = confirmations.getLastBatchMillis() + POSITION_DELAY_MILLIS;
      if (loop.pollDeadline(
          Math.max(
              positionDeadlineMillis,
              Math.min(quietMillis, positionDeadlineMillis + BUSY_POSITION_DELAY_MILLIS)))) {
        sendBatch(Batch.newBuilder(), 0);
      }
    }
  }

  /**
   * A peer that is further along a chain holds this machine's tip of it, unless the chain forked.
   */
  private void assumeAncestors() {
    unknownPeerTips.removeIf(peerCoverage::addEntry);
    for (EntryId peerTip : unknownPeerTips) {
      for (EntryId tip : log.getAncestry().getTips(peerTip.chain())) {
        if (tip.sequence() < peerTip.sequence()
            && !unprovedChains.contains(tip.chain())
            && !peerCoverage.containsEntry(tip)
            && !mayHaveForked(tip.chain())) {
          peerCoverage.addEntry(tip);
          unsentAssumptions.add(tip);
        }
      }
    }
  }

  /**
   * A snapshot hides whether its tips descend from the earlier tips of this log. They almost always
   * do, so a peer that holds the snapshot's tips is assumed to hold those too.
   */
  private void assumeTipsBeforeSnapshots() {
    for (EntryId tip : peerCoverage.listTipsBeforeCoveredSnapshots(position)) {
      if (!unprovedChains.contains(tip.chain())) {
        peerCoverage.addEntry(tip);
        unsentAssumptions.add(tip);
      }
    }
  }

  /**
   * A peer ahead on this machine's own chain, or two instances of an author, indicate a fork. So do
   * two tips of a control chain, because no snapshot hides its entries.
   */
  private boolean mayHaveForked(ChainId chain) {
    return (chain.author().equals(state.getSelf())
            || sessions.hasConnectedClones(chain.author())
            || (chain.control() && log.getAncestry().getTips(chain).size() > 1))
        && estimateBacklogBytes() <= MAX_FORK_RESEND_BYTES;
  }

  private void recordPeersLostCommits() {
    ChainId commits = new ChainId(channel.getPeer(), false);
    long lastPosition = log.getAncestry().getLastPosition(commits);
    if (position < lastPosition
        && !log.getAncestry().getTips(commits).stream().allMatch(peerCoverage::containsEntry)) {
      confirmations.recordLostCommit(lastPosition);
    }
  }

  /** The summary may be older than a confirmation on another session, or come from a clone. */
  private void renewConfirmationRequests() {
    for (SyncSession session : sessions) {
      session.getSender().confirmationRequestedPosition = 0;
      if (session.getPeer().equals(channel.getPeer())) {
        session.getConfirmations().limitPeerStoredPosition(position);
      }
    }
  }

  private void restart() {
    peerCoverage = new Coverage(log.getAncestry());
    position = 0;
    announcedPosition = LogPosition.getDefaultInstance();
    confirmationRequestedPosition = 0;
    unsentAssumptions.clear();
    expectedEntries.clear();
    offers.cancelLogOffers();
    staging = false;
    endAnnounced = false;
    restarted = true;
  }

  /** Returns false if the next item waits for a snapshot, or for the peer. */
  private boolean sendNextItems(long endPosition, long awaitedPosition) {
    assumeSiblingEntries();
    assumeAncestors();
    StoredSnapshot shortcut =
        staging || endPosition < log.getEnd()
            ? null
            : smallerSnapshot.findSnapshot(this::estimateBacklogBytes);
    if (shortcut != null) {
      return sendSubstitute(shortcut);
    }
    Batch.Builder batch = Batch.newBuilder();
    for (LogItem item : log.readItems(position + 1, EntryBatches.MAX_BYTES)) {
      if (position >= endPosition) {
        break;
      }
      boolean heldByPeer =
          peerCoverage.containsItem(item)
              || (item instanceof EntryItem entry
                  && (hiddenAncestors.isRedundantAndUndeliverable(entry)
                      || (!staging && expectedEntries.trySkip(entry, log.getAncestry()))));
      if (!heldByPeer && (awaitsInference(item) || !offers.tryReserve(item))) {
        sendUnlessEmpty(batch, awaitedPosition);
        return false;
      }
      if (!heldByPeer && deletedValues.excludesItem(item)) {
        heldByPeer = isInsidePeerSnapshot(item);
        StoredSnapshot substitute = heldByPeer ? null : deletedValues.findSubstitute(item);
        if (substitute != null || (!heldByPeer && deletedValues.awaitSubstitute())) {
          sendUnlessEmpty(batch, awaitedPosition);
          return sendSubstitute(substitute);
        }
      }
      if (item instanceof SnapshotItem snapshotItem && (staging || !heldByPeer)) {
        sendBatch(batch, awaitedPosition);
        StoredSnapshot snapshot = state.getSnapshots().getBySlot(snapshotItem.getSlot());
        if (snapshotItem.isSubstituted() || snapshot.getState().getReplacedSlotsCount() > 0) {
          stageControls(snapshot);
        }
        offers.offerLogSnapshot(snapshot);
        staging = false;
        position = item.getEndPosition();
        return true;
      }
      if (heldByPeer || !(item instanceof EntryItem entry)) {
        position = item.getEndPosition();
        continue;
      }
      if (entry.isStaged()) {
        staging = true;
        batch.addStagedEntries(entry.getEntry());
      } else if (allowance.tryConsume(entry)) {
        if (entry.getPartBytes() > 0) {
          sendBatch(batch, awaitedPosition);
          Entry commit = entry.parseEntry(state.getGroupId());
          offers.offerCommit(commit, state.getParts().getParts(commit));
          position++;
          return true;
        }
        batch.addEntries(entry.getEntry());
        if (position + 1 == attachmentPosition) {
          batch.addAllEntries(attachedEntries);
        }
      }
      position++;
    }
    sendUnlessEmpty(batch, awaitedPosition);
    return true;
  }

  private void visitPeerSequences(ObjLongConsumer<ChainId> visitor) {
    log.getAncestry().visitSequencesAt(position, visitor);
    peerCoverage.visitSequences(visitor);
    unknownPeerTips.forEach(tip -> visitor.accept(tip.chain(), tip.sequence()));
  }

  /**
   * Returns whether a comparison in the background may yet prove that {@code item} need not be
   * sent.
   */
  private boolean awaitsInference(LogItem item) {
    return (hiddenAncestors.isInferring() || deletedValues.excludesItem(item))
        && !hiddenAncestors.inferFromTables();
  }

  private boolean isInsidePeerSnapshot(LogItem item) {
    peerCoverage.addNewAncestors();
    return peerCoverage.containsItem(item);
  }

  private boolean sendSubstitute(@Nullable StoredSnapshot substitute) {
    if (substitute != null) {
      // A peer that has asked for a restart discards everything before the next batch.
      sendBatch(Batch.newBuilder(), 0);
      stageControls(substitute);
      offers.offerLogSnapshot(substitute);
      staging = false;
      position = peerCoverage.extendPrefix(position, log.getEnd());
    } else if (deletedValues.pollFrontierRequest()) {
      channel.sendMessage(
          SyncMessage.newBuilder().setFrontierRequest(FrontierRequest.getDefaultInstance()));
    }
    return substitute != null;
  }

  private void sendUnlessEmpty(Batch.Builder batch, long awaitedPosition) {
    if (batch.getEntriesCount() + batch.getStagedEntriesCount() > 0) {
      sendBatch(batch, awaitedPosition);
    }
  }

  private void sendBatch(Batch.Builder batch, long awaitedPosition) {
    if (!staging && position != announcedPosition.getPosition()) {
      announcedPosition = log.getPrefix(position);
    }
    if (confirmationRequestedPosition < awaitedPosition) {
      confirmationRequestedPosition = announcedPosition.getPosition();
      batch.setConfirmationRequested(true);
    }
    endAnnounced = hasSentAll();
    unsentAssumptions.addAll(expectedEntries.drainAssumptions());
    batch
        .setPosition(announcedPosition)
        .setMore(!endAnnounced)
        .setRestarted(restarted)
        .setWithheldBytes(allowance.getWithheldBytes())
        .addAllAssumed(EntryId.toMessages(unsentAssumptions));
    confirmations.addToBatch(batch);
    channel.getExchanges().getReplies().addReply(batch);
    unsentAssumptions.clear();
    restarted = false;
    positionDeadlineMillis = Long.MAX_VALUE;
    channel.sendMessage(SyncMessage.newBuilder().setBatch(batch));
  }
}
