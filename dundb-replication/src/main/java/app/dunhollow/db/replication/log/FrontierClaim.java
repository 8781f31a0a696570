package app.dunhollow.db.replication.log;

import app.dunhollow.db.core.id.MachineId;
import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The frontier of a host's log, against which another owner checks that it holds all of that log.
 * Either {@code hash} or {@code tips} is empty. The hash is short, and the tips also work if the
 * other owner holds further entries. See journal/host-reconciliation.md.
 */
public record FrontierClaim(ByteString hash, List<EntryId> tips) {
  /**
   * Returns whether {@code ancestry} holds this frontier once it has {@code additions}. Its further
   * entries must include no control record of a device, such as a removal that the claimant has to
   * learn of before it confirms a write.
   */
  public boolean isHeldAfter(Ancestry ancestry, List<Entry> additions, List<MachineId> hostIds) {
    if (tips.isEmpty()) {
      return ancestry.computeFrontierHash(additions).equals(hash);
    }
    Set<EntryId> addedIds = new HashSet<>();
    Set<EntryId> furtherTips = new HashSet<>(ancestry.getTipsAfter(0));
    for (Entry entry : additions) {
      addedIds.add(entry.getId());
      entry.getParents().forEach(furtherTips::remove);
    }
    tips.forEach(furtherTips::remove);
    return tips.stream().allMatch(tip -> addedIds.contains(tip) || ancestry.containsEntry(tip))
        && furtherTips.stream()
            .allMatch(tip -> !tip.chain().control() || hostIds.contains(tip.chain().author()));
  }

  /** Returns the answer of an owner with {@code ancestry} that does not hold this frontier. */
  public AppendResult describeMismatch(Ancestry ancestry) {
    return tips.isEmpty()
        ? new AppendResult(false, ancestry.getTipsAfter(0))
        : AppendResult.REFUSED;
  }
}
