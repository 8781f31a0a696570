package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.runtime.Scheduler;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.server.proto.GroupSummary;
import app.dunhollow.db.server.proto.GroupUsage;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Maintains the {@link UsageIndex} on background threads: flushes it, and compares it with the
 * stored groups in periodic passes, which also yield the totals for the metrics. Thread-safe.
 */
final class UsageScanner {
  /** A group that has used this fraction of its quota counts as near it. */
  private static final double NEAR_QUOTA_SHARE = 0.9;

  private static final Logger LOG = LoggerFactory.getLogger(UsageScanner.class);
  private static final long FLUSH_INTERVAL_MILLIS = 30_000;
  private static final long FIRST_PASS_DELAY_MILLIS = 1_000;
  private static final long MIN_PASS_INTERVAL_MILLIS = 10_000;

  /** A pass follows after a second for this many groups, and so uses about 0.5% of a core. */
  private static final int GROUPS_PER_INTERVAL_SECOND = 2_000;

  private static final int GROUPS_PER_STEP = 512;
  private static final long STEP_DELAY_UNDER_LOAD_MILLIS = 100;

  /** The sums over the groups of one pass. */
  record Totals(long storedBytes, long nearQuotaGroupCount) {}

  private final MaintenanceContext context;
  private final UsageIndex index;
  private final Scheduler scheduler;
  private volatile Totals totals = new Totals(0, 0);

  UsageScanner(MaintenanceContext context) {
    this.context = context;
    index = context.groups().getUsage();
    scheduler = context.executor().getScheduler();
  }

  void startTasks() {
    scheduleTask(FLUSH_INTERVAL_MILLIS, this::flushPeriodically);
    scheduleTask(FIRST_PASS_DELAY_MILLIS, () -> new Pass().runStep());
  }

  /** Returns those of the latest complete pass. */
  Totals getTotals() {
    return totals;
  }

  private void flushPeriodically() {
    try {
      index.flushChanges();
    } catch (StorageException e) {
      LOG.warn("Cannot write the usage of groups: cause={}", e.getMessage());
    } finally {
      scheduleTask(FLUSH_INTERVAL_MILLIS, this::flushPeriodically);
    }
  }

  private void scheduleTask(long delayMillis, Runnable task) {
    scheduler.schedule(delayMillis, () -> scheduler.executeInBackground(task));
  }

  private final class Pass {
    private int startBucket;
    private long storedBytes;
    private long nearQuotaGroupCount;

    void runStep() {
      long groupCount = context.storage().getGroupCount();
      long bucketCount = (long) DigestIndex.BUCKET_COUNT * GROUPS_PER_STEP / (groupCount + 1);
      int endBucket = (int) Math.min(DigestIndex.BUCKET_COUNT, startBucket + bucketCount + 1);
      try {
        compareBuckets(endBucket);
      } catch (StorageException e) {
        LOG.warn("Cannot verify the usage of groups: cause={}", e.getMessage());
      } finally {
        startBucket = endBucket;
        if (endBucket < DigestIndex.BUCKET_COUNT) {
          scheduleTask(
              context.underLoad().getAsBoolean() ? STEP_DELAY_UNDER_LOAD_MILLIS : 0, this::runStep);
        } else {
          totals = new Totals(storedBytes, nearQuotaGroupCount);
          scheduleTask(
              Math.max(MIN_PASS_INTERVAL_MILLIS, groupCount * 1_000 / GROUPS_PER_INTERVAL_SECOND),
              () -> new Pass().runStep());
        }
      }
    }

    private void compareBuckets(int endBucket) {
      Map<GroupId, GroupUsage> records = new HashMap<>();
      index.scanRecords(startBucket, endBucket, records::put);
      ByteString afterGroupId = DigestIndex.getBucketStart(startBucket);
      for (boolean more = true; more; ) {
        List<GroupSummary> page = context.storage().listSummaries(afterGroupId, GROUPS_PER_STEP);
        more = page.size() == GROUPS_PER_STEP;
        for (GroupSummary summary : page) {
          GroupId groupId = new GroupId(summary.getGroupId());
          afterGroupId = summary.getGroupId();
          more &= DigestIndex.computeBucket(groupId) < endBucket;
          if (DigestIndex.computeBucket(groupId) < endBucket) {
            GroupUsage record = records.remove(groupId);
            boolean valid =
                record != null
                    && record.getDigestHash() == UsageIndex.hashDigest(summary.getDigest());
            addUsage(groupId, valid ? record : index.findUsage(groupId));
          }
        }
      }
      // Deletes the records of erased groups.
      records.keySet().forEach(index::findUsage);
    }

    private void addUsage(GroupId groupId, @Nullable GroupUsage usage) {
      if (usage != null) {
        storedBytes += usage.getStoredBytes();
        double share = context.policy().getOrders().getSettings(groupId).computeQuotaShare(usage);
        nearQuotaGroupCount += share >= NEAR_QUOTA_SHARE ? 1 : 0;
      }
    }
  }
}
