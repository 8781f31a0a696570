package app.dunhollow.db.replication.state;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.membership.Attestations;
import app.dunhollow.db.replication.membership.Endorsements;
import app.dunhollow.db.replication.membership.FollowUpRevocations;
import app.dunhollow.db.replication.membership.RevocationReceipts;
import app.dunhollow.db.replication.proto.GateRecord;
import com.google.protobuf.ByteString;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Appends the receipts, attestations, endorsements and follow-up revocations that one machine owes
 * for the revocations and proposals that it stores.
 */
public final class RevocationReviewer {
  /** Every joiner downloads each receipt. See journal/former-members.md. */
  private static final long RECEIPT_DELAY_MILLIS = 500;

  private final ReplicaState state;
  private final MachineId self;
  private final RevocationReceipts receipts;
  private final Attestations attestations;
  private long receiptMillis = Long.MAX_VALUE;

  /** Skips the stored revocations that were committed together with their review. */
  RevocationReviewer(ReplicaState state, MachineId self) {
    this.state = state;
    this.self = self;
    receipts = new RevocationReceipts(state.getMembership());
    attestations = new Attestations(state.getMembership());
  }

  /** Appends a receipt if it must precede the received {@code entry} in the log. */
  void appendReceiptBefore(Entry entry) {
    if (entry.isControl() && receipts.isDueBefore(entry.getPayload())) {
      appendReceipt();
    }
  }

  /** {@code pollDeadline} returns whether a monotonic time has passed, and else sets a timer. */
  public void appendReceiptIfDue(LongPredicate pollDeadline) {
    if (receiptMillis != Long.MAX_VALUE && pollDeadline.test(receiptMillis)) {
      appendReceipt();
    }
  }

  public boolean hasDeferredReceipt() {
    return receiptMillis != Long.MAX_VALUE;
  }

  private void appendReceipt() {
    receiptMillis = Long.MAX_VALUE;
    appendUnlessJoining(receipts.createRecord(self));
  }

  /** Appends what this machine owes for new revocations. */
  public void appendOwedRecords() {
    if (receipts.mayDefer(self)) {
      long nowMillis = state.getMachine().environment().clock().getMonotonicMillis();
      receiptMillis = Math.min(receiptMillis, nowMillis + RECEIPT_DELAY_MILLIS);
    } else {
      appendReceipt();
    }
    attestations.createRecords(self).forEach(this::appendUnlessJoining);
    new Endorsements(state.getMembership()).createRecords(self).forEach(this::appendUnlessJoining);
    if (state.getGate().isSynced()) {
      FollowUpRevocations followUps = new FollowUpRevocations(state.getMembership(), self);
      for (ByteString record = followUps.createNextRecord();
          record != null;
          record = followUps.createNextRecord()) {
        state.appendControl(record);
      }
    }
  }

  /** A joiner knows only its donor's order of arrival, so it states none. */
  private void appendUnlessJoining(@Nullable ByteString record) {
    if (record != null && state.getGate().getPhase() != GateRecord.Phase.JOINING) {
      state.appendControl(record);
    }
  }
}
