package app.dunhollow.db.replication.quota;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.replication.log.EntryItem;

/** Keeps one session from sending commits that its peer, a host, would refuse for the quota. */
public final class QuotaAllowance {
  private final GroupId groupId;
  private long remainingBytes = Long.MAX_VALUE;
  private int withheldBytes;

  public QuotaAllowance(GroupId groupId) {
    this.groupId = groupId;
  }

  public void setRemainingBytes(long byteCount) {
    remainingBytes = byteCount;
  }

  /** Returns the size of the first withheld commit, or 0. */
  public int getWithheldBytes() {
    return withheldBytes;
  }

  /** Returns whether to send the entry of {@code item}. A control record is always sent. */
  public boolean tryConsume(EntryItem item) {
    int byteCount = item.getEntry().size() + item.getPartBytes();
    if (withheldBytes == 0 && byteCount <= remainingBytes) {
      remainingBytes -= byteCount;
      return true;
    }
    boolean control = item.parseEntry(groupId).isControl();
    if (!control && withheldBytes == 0) {
      withheldBytes = byteCount;
    }
    return control;
  }
}
