package app.dunhollow.db.replication.maintenance;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.progress.Durability;
import app.dunhollow.db.replication.proto.LogPosition;
import app.dunhollow.db.replication.proto.ReceiptRequest;
import app.dunhollow.db.replication.proto.StorageReceipt;
import app.dunhollow.db.replication.session.StorageReceipts;
import app.dunhollow.db.replication.session.SyncSessionTable;
import app.dunhollow.db.replication.state.ReplicaState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Without hosts, gets the confirmations of writers for a device that reaches only readers. */
public final class IndirectConfirmations {
  private static final long REQUEST_INTERVAL_MILLIS = 1_000;

  /** Covers a round trip over four hops of 900 ms. */
  private static final int MAX_PENDING_COUNT = 8;

  /** A writer that answers {@code request} holds the prefix {@code logEnd}. */
  private record PendingRequest(ReceiptRequest request, LogPosition logEnd) {}

  private final ReplicaState state;
  private final EventLoop loop;
  private final SyncSessionTable sessions;
  private final Durability durability;
  private final StorageReceipts receipts;
  private final Deque<PendingRequest> pendingRequests = new ArrayDeque<>(0);
  private long nextRequestMillis = Long.MIN_VALUE;

  public IndirectConfirmations(
      ReplicaState state,
      EventLoop loop,
      SyncSessionTable sessions,
      Durability durability,
      StorageReceipts receipts) {
    this.state = state;
    this.loop = loop;
    this.sessions = sessions;
    this.durability = durability;
    this.receipts = receipts;
  }

  /** Call it in every pass, before {@link StorageReceipts#sendPending}. */
  public void updateRequests() {
    pendingRequests.removeIf(pending -> !state.getLog().hasPrefix(pending.logEnd()));
    pendingRequests.forEach(this::applyReceipts);
    if (durability.getUnreplicatedEnd() == 0 || !reachesOnlyReaders()) {
      pendingRequests.clear();
      return;
    }

    // Received entries also renew the request: a writer cannot confirm old tips inside a snapshot.
    if (pendingRequests.isEmpty()
        || (pendingRequests.getLast().logEnd().getPosition() < state.getLog().getEnd()
            && loop.pollDeadline(nextRequestMillis))) {
      addRequest();
    }
    pendingRequests.forEach(pending -> receipts.requestReceipt(pending.request()));
  }

  private boolean reachesOnlyReaders() {
    Membership membership = state.getMembership();
    return membership.getHosts().isEmpty()
        && !sessions.isEmpty()
        && sessions.stream()
            .noneMatch(session -> session.isUsable() && membership.isWriter(session.getPeer()));
  }

  private void addRequest() {
    if (state.getAncestry().getTipCount() > StorageReceipts.MAX_ENTRY_COUNT) {
      return;
    }
    if (pendingRequests.size() == MAX_PENDING_COUNT) {
      pendingRequests.removeFirst();
    }

    List<EntryId> tips = state.getAncestry().getTipsAfter(0);
    ReceiptRequest request =
        ReceiptRequest.newBuilder()
            .addAllEntries(EntryId.toMessages(tips))
            .setRequiredCount(tips.size())
            .setRequester(state.getSelf().bytes())
            .build();
    pendingRequests.add(new PendingRequest(request, state.getLog().getPrefix()));
    nextRequestMillis = loop.getNowMillis() + REQUEST_INTERVAL_MILLIS;
  }

  private void applyReceipts(PendingRequest pending) {
    for (StorageReceipt receipt : receipts.listReceipts(pending.request())) {
      MachineId signer = new MachineId(receipt.getSigner());
      if (!state.getMachine().hasKey(signer)) {
        durability.recordConfirmation(
            signer,
            pending.logEnd().getPosition(),
            0,
            state.getAncestry().containsAll(EntryId.fromMessages(receipt.getControlTipsList())));
      }
    }
  }
}
