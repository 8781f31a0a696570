package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.runtime.Clock;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts and logs the sessions in which a host has refused data for lack of space. Thread-safe. */
final class QuotaRefusals implements MeterBinder {
  private static final Logger LOG = LoggerFactory.getLogger(QuotaRefusals.class);

  /** In each such period, a group is logged once. */
  private static final long LOG_PERIOD_MILLIS = 600_000;

  /** A full disk refuses every group. */
  private static final int MAX_LOGGED_GROUP_COUNT = 1_000;

  private final Clock clock;
  private final LongAdder quotaCount = new LongAdder();
  private final LongAdder diskCount = new LongAdder();
  private final Set<GroupId> loggedGroupIds = new HashSet<>();
  private long periodEndMillis = Long.MIN_VALUE;

  QuotaRefusals(Clock clock) {
    this.clock = clock;
  }

  synchronized void recordRefusal(GroupId groupId, boolean diskFull, String reason) {
    (diskFull ? diskCount : quotaCount).increment();
    if (clock.getMonotonicMillis() >= periodEndMillis) {
      periodEndMillis = clock.getMonotonicMillis() + LOG_PERIOD_MILLIS;
      loggedGroupIds.clear();
    }
    if (loggedGroupIds.size() < MAX_LOGGED_GROUP_COUNT && loggedGroupIds.add(groupId)) {
      LOG.warn("Refused the commits of a group: groupId={}, reason={}", groupId, reason);
    }
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    registerCounter(registry, "group_quota", quotaCount);
    registerCounter(registry, "disk_full", diskCount);
  }

  private static void registerCounter(MeterRegistry registry, String reason, LongAdder count) {
    FunctionCounter.builder("dundb.quota.refusals", count, LongAdder::sum)
        .tag("reason", reason)
        .description("Sessions whose commits were refused for lack of space")
        .register(registry);
  }
}
