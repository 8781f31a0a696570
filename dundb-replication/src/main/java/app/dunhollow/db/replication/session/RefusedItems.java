package app.dunhollow.db.replication.session;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.ReplicaError;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.channel.LastError;
import app.dunhollow.db.replication.departure.ForgetCheck;
import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.EntryItem;
import app.dunhollow.db.replication.log.EntryLog;
import app.dunhollow.db.replication.log.LogItem;
import app.dunhollow.db.replication.log.SnapshotItem;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.membership.Role;
import app.dunhollow.db.replication.proto.AncestryProof;
import app.dunhollow.db.replication.proto.CommitsRefused;
import app.dunhollow.db.replication.proto.ReceiptRequest;
import app.dunhollow.db.replication.proto.StorageReceipt;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.quota.HostQuota;
import app.dunhollow.db.replication.state.ReplicaState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Acts on one peer's report of the commits and snapshots that it has refused. A device never
 * discards its own, or those that it stored as a writer, except checkpoint notices. A reader
 * delivers those of a former writer only with a writer's signature, so it keeps the others only
 * while it has one, or a connected host or writer holds them too. See journal/late-entries.md.
 */
public final class RefusedItems {
  private static final long PROOF_RETRY_MILLIS = 1_000;

  private final ReplicaState state;
  private final EventLoop loop;
  private final LastError lastError;
  private final SyncSessionTable sessions;
  private final StorageReceipts receipts;
  private final Channel channel;
  private final MachineId peer;

  private final Set<StorageReceipt> sentReceipts = new HashSet<>(0);

  /** One for each author with refused commits. */
  private final Map<MachineId, ReceiptRequest> receiptRequests = new LinkedHashMap<>(0);

  /** The receipts with commit tips from which a proof was attempted. */
  private final Set<StorageReceipt> examinedReceipts = new HashSet<>(0);

  /** The first refused item of each author. */
  private Map<MachineId, LogItem> firstItems = Map.of();

  /** Like {@link #firstItems}, for the authors without an {@link AncestryProof} in this session. */
  private Map<MachineId, LogItem> unprovedItems = Map.of();

  private long proofLogEnd;
  private long proofRetryMillis;
  private boolean quotaExceeded;
  private long maxSnapshotBytes;

  /** Whether the peer refused an item that this device may have confirmed as a writer. */
  private boolean hasConfirmedItem;

  public RefusedItems(
      ReplicaState state,
      EventLoop loop,
      LastError lastError,
      SyncSessionTable sessions,
      StorageReceipts receipts,
      Channel channel) {
    this.state = state;
    this.loop = loop;
    this.lastError = lastError;
    this.sessions = sessions;
    this.receipts = receipts;
    this.channel = channel;
    peer = channel.getPeer();
  }

  void handleReport(CommitsRefused report) {
    Map<MachineId, LogItem> refusedItems =
        state.isHost() || report.getHashesCount() == 0
            ? new HashMap<>()
            : state.getRewrite().findItems(report.getHashesList());
    receiptRequests.clear();
    unprovedItems = new HashMap<>(refusedItems);
    unprovedItems.values().removeIf(item -> item instanceof SnapshotItem);
    refusedItems.forEach(this::addReceiptRequest);
    sendProofs();
    if (!state.getMembership().isTrustedForwarder(peer)) {
      return;
    }
    loop.markTopologyChangedIf(!report.getQuotaMessage().isEmpty());
    quotaExceeded = !report.getQuotaMessage().isEmpty();
    maxSnapshotBytes = report.getMaxSnapshotBytes();
    if (!report.getQuotaMessage().isEmpty()) {
      lastError.set(new ReplicaError(HostQuota.EXCEEDED_CODE, report.getQuotaMessage()));
    } else if (state.listOwnChains(false).stream()
        .anyMatch(
            chain ->
                report.getAuthorsList().contains(chain.author().bytes())
                    && !hasOnlyNotices(chain.author(), refusedItems.get(chain.author())))) {
      lastError.set(
          new ReplicaError(
              "WRITES_REFUSED",
              "This device became a reader before it sent its last writes; it sends them when it is a writer again"));
    } else if (!state.isHost()) {
      firstItems = refusedItems;
      long writerPosition = ForgetCheck.findLastWriterPosition(state);
      hasConfirmedItem =
          firstItems
              .entrySet()
              .removeIf(
                  item ->
                      item.getValue().getPosition() <= writerPosition
                          && !hasOnlyNotices(item.getKey(), item.getValue()));
    }
  }

  /** Returns whether the peer, a host, stores no further commit of this session. */
  public boolean isQuotaExceeded() {
    return quotaExceeded;
  }

  /** Returns the size up to which that host takes a snapshot in place of the commits, or 0. */
  public long getMaxSnapshotBytes() {
    return maxSnapshotBytes;
  }

  /** Returns null unless this reader keeps commits of another device that the peer refuses. */
  public @Nullable ReplicaError findError() {
    return hasConfirmedItem && !state.getMembership().isWriter(state.getSelf())
        ? new ReplicaError(
            "WRITES_REFUSED",
            "This device became a reader before it forwarded a former writer's writes; it sends them when it is a writer again")
        : null;
  }

  /** Runs after each commit, and so after the end of any other session. */
  public void reviewItems(PeerInstance peerInstance) {
    if (unprovedItems.entrySet().stream()
        .anyMatch(item -> isProofDue(item.getKey(), item.getValue()))) {
      sendProofs();
    }
    receiptRequests.values().forEach(this::sendReceipt);

    Membership membership = state.getMembership();
    if (firstItems.isEmpty()
        || membership.getRole(state.getSelf()) != Role.READER
        || !membership.isTrustedForwarder(peer)) {
      return;
    }
    Map<MachineId, Long> firstPositions = new HashMap<>();
    firstItems.forEach(
        (author, item) -> {
          if (!membership.isTrustedForwarder(author)
              && (!state.getMachine().hasKey(author) || hasOnlyNotices(author, item))
              && !receipts.isAttested(item.getHash())
              && !isHeldByAttestingPeer(item, peerInstance)) {
            firstPositions.put(author, item.getPosition());
          }
        });
    if (!firstPositions.isEmpty()) {
      loop.execute(() -> state.getRewrite().discardItems(firstPositions));
    }
  }

  /**
   * Returns whether the items of {@code author} from {@code firstItem} on are notices, which hold
   * no rows.
   */
  private boolean hasOnlyNotices(MachineId author, @Nullable LogItem firstItem) {
    EntryLog log = state.getLog();
    if (firstItem == null) {
      return false;
    }
    for (long position = firstItem.getPosition();
        position <= log.getEnd();
        position = log.getItemEnd(position) + 1) {
      LogItem item = log.findIntactItem(position);
      if (item instanceof EntryItem entry) {
        if (state
                .getAncestry()
                .getLastId(entry.getBranch())
                .chain()
                .equals(new ChainId(author, false))
            && !entry.parseEntry(state.getGroupId()).isNotice()) {
          return false;
        }
      } else if (!(item instanceof SnapshotItem snapshot)
          || state
              .getSnapshots()
              .getBySlot(snapshot.getSlot())
              .getManifest()
              .getAuthor()
              .equals(author)) {
        return false;
      }
    }
    return true;
  }

  private boolean isProofDue(MachineId author, LogItem firstItem) {
    List<StorageReceipt> tipReceipts = listTipReceipts(author);
    // The commits that a receipt names, or another reader has proved, may still be arriving.
    return !examinedReceipts.containsAll(tipReceipts)
        || (proofLogEnd < state.getLog().getEnd()
            && (!tipReceipts.isEmpty() || receipts.getProofs().coversEntry(firstItem.getHash()))
            && loop.pollDeadline(proofRetryMillis));
  }

  /** Returns the receipts of the writers that may hold commits of {@code author} in a snapshot. */
  private List<StorageReceipt> listTipReceipts(MachineId author) {
    ReceiptRequest request = receiptRequests.get(author);
    return request == null
        ? List.of()
        : receipts.listReceipts(request).stream()
            .filter(receipt -> receipt.getCommitTipsCount() > 0)
            .collect(Collectors.toList());
  }

  private void sendProofs() {
    proofLogEnd = state.getLog().getEnd();
    proofRetryMillis = loop.getNowMillis() + PROOF_RETRY_MILLIS;
    unprovedItems.entrySet().removeIf(item -> trySendProof(item.getKey(), item.getValue()));
  }

  private boolean trySendProof(MachineId author, LogItem firstItem) {
    List<StorageReceipt> tipReceipts = listTipReceipts(author);
    examinedReceipts.addAll(tipReceipts);
    AncestryProof proof =
        receipts.getProofs().createProof(author, firstItem.getPosition(), tipReceipts);
    if (proof != null) {
      receipts.getProofs().verifyProof(proof);
      channel.sendMessage(SyncMessage.newBuilder().setAncestryProof(proof));
    }
    return proof != null;
  }

  /** The peer refuses the commits past the request's limit in its next session. */
  private void addReceiptRequest(MachineId author, LogItem firstItem) {
    if (firstItem instanceof SnapshotItem) {
      receiptRequests.put(author, createSnapshotRequest(firstItem));
      return;
    }

    ChainId chain = new ChainId(author, false);
    ReceiptRequest.Builder request =
        ReceiptRequest.newBuilder()
            .setAcceptsCommitTips(true)
            .setRequester(state.getSelf().bytes());
    long endPosition = state.getAncestry().getLastPosition(chain);
    for (long position = firstItem.getPosition();
        position <= endPosition && request.getEntriesCount() < StorageReceipts.MAX_ENTRY_COUNT;
        position++) {
      EntryId id = state.getAncestry().findEntryAt(position);
      if (id != null && id.chain().equals(chain)) {
        request.addEntries(id.toMessage());
      }
    }
    if (request.getEntriesCount() > 0) {
      receiptRequests.put(author, request.build());
    }
  }

  /** A writer also answers if it lacks this snapshot, because it may hold the commits in it. */
  private ReceiptRequest createSnapshotRequest(LogItem item) {
    EntryId id = new EntryId(new ChainId(state.getSelf(), false), 1, item.getHash());
    return ReceiptRequest.newBuilder()
        .setRequester(state.getSelf().bytes())
        .addEntries(id.toMessage())
        .build();
  }

  private void sendReceipt(ReceiptRequest request) {
    StorageReceipt receipt = receipts.findReceipt(request.getEntries(0).getHash());
    if (receipt == null) {
      receipts.requestReceipt(request);
    } else if (sentReceipts.add(receipt)) {
      channel.sendMessage(SyncMessage.newBuilder().setStorageReceipt(receipt));
    }
  }

  /** A clone of the refusing peer counts, because it would send {@code item} again. */
  private boolean isHeldByAttestingPeer(LogItem item, PeerInstance refusingPeer) {
    return sessions.stream()
        .anyMatch(
            session ->
                !session.getPeerInstance().equals(refusingPeer)
                    && state.getMembership().isTrustedForwarder(session.getPeer())
                    && session.getSender().isHeldByPeer(item)
                    && !hasDeniedSnapshot(session.getPeer(), item));
  }

  /** Such a writer cannot attest the snapshot's rows, but sends its commits after a discard. */
  private boolean hasDeniedSnapshot(MachineId writer, LogItem item) {
    return item instanceof SnapshotItem
        && receipts.listReceipts(createSnapshotRequest(item)).stream()
            .anyMatch(
                receipt ->
                    receipt.getSigner().equals(writer.bytes()) && receipt.getHeldCount() == 0);
  }
}
