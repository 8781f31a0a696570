package app.dunhollow.db.tables.merge;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.tables.row.Cell;
import app.dunhollow.db.tables.row.Increments;
import app.dunhollow.db.tables.row.MalformedDataException;
import app.dunhollow.db.tables.row.Version;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Detects the conflicts of a snapshot merge. A snapshot does not name what each change overwrote.
 * But a replaced value either is in a commit that the snapshot lacks, and so is concurrent, or had
 * reached the snapshot's author, which then recorded whether it lost.
 */
public final class SnapshotCausality implements Causality {

  private final LostWrites lostWrites;
  private final OwnAuthors ownAuthors;
  private final Map<Long, Long> lossTimestamps = new HashMap<>();
  private final SeenIncrements seenIncrements = new SeenIncrements(lossTimestamps);

  /** Fingerprints of the versions that the concurrent commits created, and that they overwrote. */
  private final Set<Integer> concurrentVersions = new HashSet<>();

  private final Set<Integer> overwrittenVersions = new HashSet<>();

  private final Map<Long, Long> headerTimestamps = new HashMap<>();

  /** Those of the rows that are being merged, by key. */
  private Map<ByteString, RowHistory> histories = Map.of();

  private boolean initial;
  private boolean hasUnreadableCommits;
  private boolean salvagesRows;

  SnapshotCausality(LostWrites lostWrites, OwnAuthors ownAuthors) {
    this.ownAuthors = ownAuthors;
    this.lostWrites = lostWrites;
  }

  /** Declares that the rows are an earlier state of this device, whose old values are no losses. */
  public void markSalvaged() {
    salvagesRows = true;
  }

  /** Adds the losses of the snapshot's header, and stores them for this device's own snapshots. */
  public void addLosses(List<Long> ids, List<Long> timestamps) {
    for (int index = 0; index < ids.size(); index++) {
      lossTimestamps.merge(ids.get(index), timestamps.get(index), Math::max);
    }
    headerTimestamps.putAll(lossTimestamps);
    lostWrites.recordAll(lossTimestamps);
  }

  /** Throws {@link MalformedDataException} unless {@link #addLosses} can take the lists. */
  public static void checkLosses(List<Long> ids, List<Long> timestamps) {
    MalformedDataException.checkData(
        ids.size() == timestamps.size() && ids.size() <= LostWrites.MAX_COUNT,
        "The list of losses has a wrong length");
  }

  /** Declares that the tables were empty, so that this device has no conflict with the snapshot. */
  public void markInitial() {
    initial = true;
  }

  /** Supplies the histories of the next rows, by key. */
  public void setHistories(Map<ByteString, RowHistory> newHistories) {
    for (RowHistory history : histories.values()) {
      history
          .losses()
          .keySet()
          .forEach(
              id -> lossTimestamps.compute(id, (unusedId, unused) -> headerTimestamps.get(id)));
    }
    histories = newHistories;
    for (RowHistory history : histories.values()) {
      history.losses().forEach((id, loss) -> lossTimestamps.merge(id, loss.timestamp(), Math::max));
    }
  }

  @Override
  public RowHistory getHistory(ByteString key) {
    return histories.getOrDefault(key, RowHistory.EMPTY);
  }

  @Override
  public boolean listsUnheldValues() {
    return !initial && !salvagesRows;
  }

  /** Adds a commit that this device holds and the snapshot lacks. */
  public void addConcurrentCommit(MachineId author, ByteString payload) {
    Iterable<RowUpdate> rows;
    try {
      rows = PayloadDecoder.decodePayload(payload, author).rows();
    } catch (MalformedDataException e) {
      // Any other invalid commit has changed no row.
      hasUnreadableCommits |= payload.isEmpty();
      return;
    }
    for (RowUpdate row : rows) {
      concurrentVersions.add(row.change().getHighestVersion().computeFingerprint());
      overwrittenVersions.addAll(row.overwritten());
      seenIncrements.addConcurrentUpdate(row);
      Map<String, Cell> cells = row.change().cells();
      Increments.listTotals(cells.get(Increments.COLUMN_ID))
          .forEach(total -> concurrentVersions.add(total.toVersion().computeFingerprint()));
      Increments.listTotals(cells.get(Increments.SEEN_COLUMN_ID))
          .forEach(total -> overwrittenVersions.add(total.toVersion().computeFingerprint()));
    }
  }

  @Override
  public boolean isStoredValueConcurrent(Version version, boolean isOwn, LongSupplier lossId) {
    if (concurrentVersions.contains(version.computeFingerprint())
        || (hasUnreadableCommits && !isOwn)) {
      return true;
    }
    if (lossTimestamps.isEmpty()) {
      return false;
    }
    long id = lossId.getAsLong();
    // The device from whose backup this one was restored wrote that later loss over this value.
    boolean isOverwrittenByAuthor =
        ownAuthors.isRestoredAuthor(version.author())
            && lossTimestamps.getOrDefault(id, -1L) > version.timestamp();
    return !isOverwrittenByAuthor
        && LostWrites.containsLoss(lossTimestamps, id, version.timestamp());
  }

  @Override
  public boolean isIncomingValueConcurrent(Version version) {
    return !salvagesRows && !overwrittenVersions.contains(version.computeFingerprint());
  }

  /** See {@code SnapshotInstaller.setOwnCommits}. */
  public void setOwnCommits(Iterator<Map.Entry<MachineId, ByteString>> commits) {
    seenIncrements.setOwnCommits(commits);
  }

  @Override
  public Increments.SessionTotal findSeenPart(
      Increments.SessionTotal total, boolean isOwn, long lossId) {
    return seenIncrements.findPart(total, isOwn, lossId);
  }

  @Override
  public Increments.SessionTotal findDiscardedPart(Increments.SessionTotal total, long lossId) {
    return seenIncrements.findDiscardedPart(total, lossId);
  }
}
