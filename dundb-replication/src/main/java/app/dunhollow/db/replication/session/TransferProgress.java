package app.dunhollow.db.replication.session;

import app.dunhollow.db.replication.proto.Batch;
import app.dunhollow.db.replication.proto.ObjectPurpose;
import app.dunhollow.db.replication.proto.ObjectRequest;
import app.dunhollow.db.replication.proto.SyncMessage;

/** Counts the log data that one session receives, and explains its absence. */
public final class TransferProgress {
  private long itemCount;
  private boolean peerRepairing;

  public void handleMessage(SyncMessage message) {
    Batch batch = message.getBatch();
    int addedCount =
        !message.getObjectReply().getContent().isEmpty()
            ? 1
            : batch.getEntriesCount() + batch.getStagedEntriesCount();
    itemCount += addedCount;
    ObjectRequest request = message.getObjectRequest();
    if (message.hasObjectRequest() && request.getPurpose() == ObjectPurpose.REPAIR) {
      peerRepairing = !request.getFinished();
    }
  }

  /** Returns the number of received entries and chunks. */
  public long getItemCount() {
    return itemCount;
  }

  /** Returns why the rest of the peer's log has not arrived. */
  public String describeWait() {
    return peerRepairing
        ? "has a corrupt entry or snapshot chunk, and is repairing it"
        : "has not sent the rest of its log";
  }
}
