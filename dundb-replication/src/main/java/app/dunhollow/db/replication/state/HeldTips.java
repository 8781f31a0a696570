package app.dunhollow.db.replication.state;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.log.Ancestry;
import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.membership.Membership;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Selects the commits of other authors that this device's next commit names. If such an author is
 * removed, a reader can then prove that a writer held its commits.
 */
public final class HeldTips {
  private final ReplicaState state;
  private LongSupplier getHostedPosition = () -> 0;

  /** The prefix of the log that own commits have covered since the load. */
  private long namedPosition;

  /** Like {@link #namedPosition}, for the commits of one author. */
  private final Map<MachineId, Long> namedPositions = new HashMap<>(0);

  private final Set<MachineId> updatedAuthors = new HashSet<>(0);
  private long membershipVersion = -1;
  private boolean hasReader;

  HeldTips(ReplicaState state) {
    this.state = state;
  }

  /** Omits the prefix of the log that {@code getHostedPosition} reports as stored by a host. */
  public void setHostedPositionSupplier(LongSupplier getHostedPosition) {
    this.getHostedPosition = getHostedPosition;
  }

  /**
   * Returns whether an update must repeat its row, which {@code author} has inserted. A reader may
   * hold that insert only in the author's snapshot, which no tips can prove after a removal.
   */
  public boolean needsRowRepetition(MachineId author) {
    return state.getMembership().getFeatureLevel() >= 2
        && hasReader()
        && !state.getMachine().hasKey(author)
        && state.getAncestry().getLastPosition(new ChainId(author, false))
            > getHostedPosition.getAsLong();
  }

  /** Makes the next commit name the tips of {@code authors}, whose rows it updates. */
  public void addUpdatedAuthors(Set<MachineId> authors) {
    updatedAuthors.addAll(authors);
  }

  /**
   * Returns the tips that no own commit has named, and that no host is known to store. While the
   * group has no reader, these are only those without which an update would show nothing.
   */
  List<EntryId> listTips() {
    if (!hasReader() && updatedAuthors.isEmpty()) {
      return List.of();
    }
    Ancestry ancestry = state.getAncestry();
    List<EntryId> tips =
        ancestry.getTipsAfter(Math.max(namedPosition, getHostedPosition.getAsLong()));
    tips.removeIf(tip -> tip.chain().control() || tip.chain().author().equals(state.getSelf()));
    if (!hasReader()) {
      tips.removeIf(
          tip ->
              !updatedAuthors.contains(tip.chain().author())
                  || ancestry.findPosition(tip)
                      <= namedPositions.getOrDefault(tip.chain().author(), 0L));
    }
    if (tips.isEmpty()) {
      updatedAuthors.clear();
    }
    if (tips.size() <= Entry.MAX_HELD_TIP_COUNT) {
      return tips;
    }

    tips.sort(Comparator.comparingLong(ancestry::findPosition).reversed());
    return tips.subList(0, Entry.MAX_HELD_TIP_COUNT);
  }

  /** Like {@link #listTips}, for a commit that the caller appends. */
  List<EntryId> takeTips() {
    List<EntryId> tips = listTips();
    if (!hasReader()) {
      tips.forEach(tip -> namedPositions.put(tip.chain().author(), state.getLog().getEnd()));
    } else if (!tips.isEmpty()) {
      namedPosition = state.getLog().getEnd();
    }
    updatedAuthors.clear();
    return tips;
  }

  private boolean hasReader() {
    if (membershipVersion != state.getMembershipVersion()) {
      membershipVersion = state.getMembershipVersion();
      Membership membership = state.getMembership();
      hasReader =
          membership.getDevices().stream().anyMatch(device -> !membership.isWriter(device.id()));
    }
    return hasReader;
  }
}
