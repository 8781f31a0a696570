package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.server.proto.GroupSummary;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The owners and a hash of the digest of every stored group, and for each other host the sums of
 * the hashes that the two share, by bucket. A bucket is a range of group ids. So two hosts can
 * compare millions of groups without reading or ranking any. It takes 32 bytes per group, and is
 * built by one parallel scan after each start and each new host list. Confined to the maintenance
 * executor, except where noted. See journal/bucket-digests.md.
 */
final class DigestIndex {
  static final int BUCKET_COUNT = 1 << 12;

  private static final Logger LOG = LoggerFactory.getLogger(DigestIndex.class);
  private static final int PAGE_SIZE = 1_024;

  /** The ranges of ids that are loaded at once. Reconnects wait for the load after a start. */
  private static final int MAX_RANGE_COUNT = 16;

  private static final long RETRY_DELAY_MILLIS = 3_000;

  /** A group that changes several times within this delay is read once. */
  private static final long UPDATE_DELAY_MILLIS = 5_000;

  private final MaintenanceContext context;
  private final Set<GroupId> changedGroupIds = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean updateScheduled = new AtomicBoolean();
  private final List<Runnable> loadListeners = new ArrayList<>();
  private volatile PlacedGroups groups;

  /** The index has a later digest of these groups than a page that is still being read. */
  private Set<GroupId> updatedDuringLoad = new HashSet<>();

  private int loadingRangeCount;
  private boolean loading = true;
  private boolean complete;

  DigestIndex(MaintenanceContext context) {
    this.context = context;
    groups = new PlacedGroups(context.policy().getHostList(), context.self());
  }

  static int computeBucket(GroupId groupId) {
    return (groupId.bytes().byteAt(0) & 0xFF) << 4 | (groupId.bytes().byteAt(1) & 0xFF) >> 4;
  }

  /** Returns a value that sorts directly before the group ids of {@code bucket}. */
  static ByteString getBucketStart(int bucket) {
    return Bytes.wrap(new byte[] {(byte) (bucket >> 4), (byte) (bucket << 4)});
  }

  /** Discards the index, and builds it for the present host list. */
  void startLoad() {
    loading = true;
    complete = false;
    groups = new PlacedGroups(context.policy().getHostList(), context.self());
    updatedDuringLoad = new HashSet<>();
    long pageCount = context.storage().getGroupCount() / PAGE_SIZE;
    loadingRangeCount = (int) Math.min(MAX_RANGE_COUNT, Long.highestOneBit(pageCount | 1));
    int rangeSize = BUCKET_COUNT / loadingRangeCount;
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket += rangeSize) {
      requestPage(groups, getBucketStart(bucket), bucket + rangeSize);
    }
  }

  /** Returns whether the index is being built, and no read has failed so far. */
  boolean isLoading() {
    return loading;
  }

  boolean isComplete() {
    return complete;
  }

  /** Runs {@code action} once {@link #isLoading} is false, which may be now. */
  void runWhenLoaded(Runnable action) {
    if (loading) {
      loadListeners.add(action);
    } else {
      action.run();
    }
  }

  /** Returns the groups, with every change that was reported before this call. */
  PlacedGroups getCurrentGroups() {
    for (Iterator<GroupId> iterator = changedGroupIds.iterator(); iterator.hasNext(); ) {
      GroupId groupId = iterator.next();
      // A change after the read adds the group again.
      iterator.remove();
      if (!complete) {
        updatedDuringLoad.add(groupId);
      }
      try {
        groups.putGroup(groupId, context.storage().findDigest(groupId));
      } catch (StorageException e) {
        LOG.warn("Cannot read a digest: groupId={}, cause={}", groupId, e.getMessage());
        // Differs from every other host's, until the scrubber has read the group.
        groups.putGroup(groupId, context.self().bytes());
      }
    }
    return groups;
  }

  /** Reports that the digest of {@code groupId} may have changed on disk. Any thread. */
  void markChanged(GroupId groupId) {
    changedGroupIds.add(groupId);
    if (!updateScheduled.get() && !updateScheduled.getAndSet(true)) {
      context
          .executor()
          .schedule(
              UPDATE_DELAY_MILLIS,
              () -> {
                updateScheduled.set(false);
                getCurrentGroups();
              });
    }
  }

  /** Returns how many stored groups have an unreachable owner. Any thread. */
  int countUnderReplicatedGroups() {
    return groups.countGroupsWithOwner(host -> !context.peers().isReachable(host));
  }

  /** Reads and ranks the next groups below {@code endBucket}. Runs on a background thread. */
  private void loadPage(PlacedGroups target, ByteString afterGroupId, int endBucket) {
    if (!target.equals(groups)) {
      return;
    }
    List<PlacedGroups.Row> rows = new ArrayList<>();
    try {
      for (GroupSummary summary : context.storage().listSummaries(afterGroupId, PAGE_SIZE)) {
        GroupId groupId = new GroupId(summary.getGroupId());
        if (computeBucket(groupId) < endBucket) {
          rows.add(target.computeRow(groupId, summary.getDigest()));
        }
      }
    } catch (StorageException e) {
      LOG.error("Cannot list the stored groups: cause={}", e.getMessage());
      context
          .executor()
          .schedule(RETRY_DELAY_MILLIS, () -> requestPage(target, afterGroupId, endBucket));
      context.executor().execute(() -> notifyListeners(target));
      return;
    }
    context.executor().execute(() -> storePage(target, rows, endBucket));
  }

  private void requestPage(PlacedGroups target, ByteString afterGroupId, int endBucket) {
    context
        .executor()
        .getScheduler()
        .executeInBackground(() -> loadPage(target, afterGroupId, endBucket));
  }

  private void storePage(PlacedGroups target, List<PlacedGroups.Row> rows, int endBucket) {
    if (!target.equals(groups)) {
      return;
    }
    if (rows.size() == PAGE_SIZE) {
      requestPage(target, rows.get(PAGE_SIZE - 1).groupId().bytes(), endBucket);
    }
    for (PlacedGroups.Row row : rows) {
      if (!updatedDuringLoad.contains(row.groupId())) {
        target.putRow(row);
      }
    }
    if (rows.size() < PAGE_SIZE && --loadingRangeCount == 0) {
      complete = true;
      updatedDuringLoad = new HashSet<>();
      notifyListeners(target);
    }
  }

  private void notifyListeners(PlacedGroups target) {
    if (!target.equals(groups)) {
      return;
    }
    loading = false;
    // A new list may arrive before a listener's turn.
    loadListeners.forEach(listener -> context.executor().execute(() -> runWhenLoaded(listener)));
    loadListeners.clear();
  }
}
