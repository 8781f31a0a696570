package app.dunhollow.db.replication.state;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.log.Ancestry;
import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.membership.wire.InvitationRecord;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The items of a device's log that only a later release can apply. One of a present member blocks
 * all later items. The commits of a removed device are skipped instead, from its first such commit
 * on, so that a false claim of a later format ends with a removal. They stay in the log and outside
 * of this device's snapshots, and an upgrade applies them. See journal/later-formats.md.
 */
public final class LaterFormats {
  private final Ancestry ancestry;
  private final Set<Long> skippedPositions = new HashSet<>(0);
  private final Map<MachineId, Long> firstSkippedPositions = new TreeMap<>();

  /** By author: the lowest sequence of a blocking or skipped commit. */
  private final Map<MachineId, Long> firstSequences = new TreeMap<>();

  /** The authors whose skipped commits include one of a later format. */
  private final Set<MachineId> upgradedAuthors = new HashSet<>(0);

  private long blockingPosition = Long.MAX_VALUE;
  private @Nullable MachineId blockingAuthor;

  LaterFormats(Ancestry ancestry) {
    this.ancestry = ancestry;
  }

  public boolean isSkipped(long position) {
    return skippedPositions.contains(position);
  }

  public int countSkippedCommits() {
    return skippedPositions.size();
  }

  /** Returns the frontier of the log without the skipped commits. */
  public List<EntryId> listAppliedTips() {
    List<EntryId> tips = ancestry.getTipsAfter(0);
    firstSkippedPositions.forEach(
        (author, position) -> {
          ChainId chain = new ChainId(author, false);
          tips.removeIf(tip -> tip.chain().equals(chain));
          tips.addAll(ancestry.listBranchEndsBefore(chain, position));
        });
    return tips;
  }

  /** Returns the position after which all items wait, or {@link Long#MAX_VALUE}. */
  long getBlockingPosition() {
    return blockingPosition;
  }

  @Nullable MachineId getBlockingAuthor() {
    return blockingAuthor;
  }

  boolean followsSkippedCommit(MachineId author, long position) {
    return upgradedAuthors.contains(author)
        && position > firstSkippedPositions.getOrDefault(author, Long.MAX_VALUE);
  }

  void addBlockingItem(@Nullable MachineId author, long position) {
    if (position <= blockingPosition) {
      blockingPosition = position;
      blockingAuthor = author;
    }
  }

  boolean hasSkippedLaterFormat() {
    return !upgradedAuthors.isEmpty();
  }

  void addCommit(EntryId id, long position, boolean isAuthorRemoved) {
    MachineId author = id.chain().author();
    if (isAuthorRemoved) {
      upgradedAuthors.add(author);
      skipCommit(id, position);
    } else {
      firstSequences.merge(author, id.sequence(), Math::min);
      addBlockingItem(author, position);
    }
  }

  /** Also for a removed device's commit under a key that no member holds. */
  void skipCommit(EntryId id, long position) {
    firstSequences.merge(id.chain().author(), id.sequence(), Math::min);
    firstSkippedPositions.merge(id.chain().author(), position, Math::min);
    skippedPositions.add(position);
  }

  void clear() {
    upgradedAuthors.clear();
    skippedPositions.clear();
    firstSkippedPositions.clear();
    firstSequences.clear();
    blockingPosition = Long.MAX_VALUE;
    blockingAuthor = null;
  }

  /** Makes {@code invitation} count no commit whose format this device does not know. */
  void limitInvitation(InvitationRecord.Builder invitation) {
    firstSequences.forEach(
        (author, sequence) -> {
          long key = InviterCommits.toAuthorKey(author);
          if (invitation.getCommitSequencesOrDefault(key, 0) >= sequence) {
            invitation.putCommitSequences(key, sequence - 1);
          }
          if (invitation.getSnapshotSequencesOrDefault(key, 0) >= sequence) {
            invitation.putSnapshotSequences(key, sequence - 1);
          }
        });
  }

  /**
   * Returns the author of a commit that {@code invitation} counts, so that its inviter could read
   * it.
   */
  @Nullable MachineId findRequiredAuthor(InvitationRecord invitation) {
    return firstSequences.entrySet().stream()
        .filter(
            first ->
                invitation.getCommitSequencesOrDefault(
                        InviterCommits.toAuthorKey(first.getKey()), 0)
                    >= first.getValue())
        .map(Map.Entry::getKey)
        .filter(upgradedAuthors::contains)
        .findFirst()
        .orElse(null);
  }
}
