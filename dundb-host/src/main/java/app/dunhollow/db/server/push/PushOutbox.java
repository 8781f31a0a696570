package app.dunhollow.db.server.push;

import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.core.runtime.SerialExecutor;
import app.dunhollow.db.replication.proto.PushWake;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Limits how often each token is posted, and posts the tokens in batches. A failed batch is retried
 * by itself, so a token that the receiver always rejects delays no later one. Confined to the push
 * executor.
 */
final class PushOutbox implements MeterBinder {
  /** Between two pushes to a device that has not synced. */
  static final long MIN_INTERVAL_MILLIS = 60_000;

  /** The limit of an FCM multicast. */
  static final int MAX_BATCH_SIZE = 500;

  static final int MAX_PENDING_COUNT = 200_000;
  static final int MAX_REQUEST_COUNT = 16;
  static final long BATCH_DELAY_MILLIS = 50;
  static final long RETRY_TIMEOUT_MILLIS = 600_000;
  private static final long MIN_RETRY_DELAY_MILLIS = 250;
  private static final long MAX_RETRY_DELAY_MILLIS = 30_000;
  private static final long LOG_INTERVAL_MILLIS = 10_000;
  private static final Logger LOG = LoggerFactory.getLogger(PushOutbox.class);

  private record Batch(List<String> tokens, long expiryMillis, long retryDelayMillis) {}

  private final Clock clock;
  private final SerialExecutor executor;
  private final PushReceiver receiver;

  /** When each token was last posted, oldest first. */
  private final Map<String, Long> postMillis = new LinkedHashMap<>();

  /** The tokens that wait for a request or a retry. Its size is read on any thread. */
  private final Set<String> pendingTokens = ConcurrentHashMap.newKeySet();

  private final Queue<String> newTokens = new ArrayDeque<>();
  private final Queue<Batch> dueRetries = new ArrayDeque<>();
  private final LongAdder postedCount = new LongAdder();
  private final LongAdder droppedCount = new LongAdder();
  private final LongAdder failureCount = new LongAdder();
  private int requestCount;
  private boolean batchScheduled;
  private long nextLogMillis = Long.MIN_VALUE;

  PushOutbox(Clock clock, SerialExecutor executor, PushReceiver receiver) {
    this.clock = clock;
    this.executor = executor;
    this.receiver = receiver;
  }

  /** Returns 0 if a push follows the change of {@code wake}, or else when to offer it again. */
  int offerWake(PushWake wake) {
    long nowMillis = clock.getMonotonicMillis();
    discardOldPosts(nowMillis);
    Long postedMillis = postMillis.get(wake.getToken());
    if (postedMillis != null) {
      long postAgeMillis = nowMillis - postedMillis;
      if (postAgeMillis < wake.getChangeAgeMillis()) {
        return 0;
      } else if (!wake.hasContactAgeMillis() || wake.getContactAgeMillis() > postAgeMillis) {
        return (int) (MIN_INTERVAL_MILLIS - postAgeMillis);
      }
    }
    if (pendingTokens.size() >= MAX_PENDING_COUNT) {
      droppedCount.increment();
    } else if (pendingTokens.add(wake.getToken())) {
      newTokens.add(wake.getToken());
      if (!batchScheduled) {
        batchScheduled = true;
        executor.schedule(BATCH_DELAY_MILLIS, this::endBatchDelay);
      }
    }
    return 0;
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    Map.of("posted", postedCount, "dropped", droppedCount)
        .forEach(
            (result, count) ->
                FunctionCounter.builder("dundb.push.tokens", count, LongAdder::sum)
                    .tag("result", result)
                    .description("Tokens that the push URL accepted, or that were given up")
                    .register(registry));
    FunctionCounter.builder("dundb.push.failures", failureCount, LongAdder::sum)
        .description("Requests to the push URL that failed")
        .register(registry);
    Gauge.builder("dundb.push.pending.tokens", pendingTokens::size)
        .description("Tokens that wait for a request to the push URL")
        .register(registry);
  }

  private void endBatchDelay() {
    batchScheduled = false;
    startRequests();
  }

  private void startRequests() {
    while (requestCount < MAX_REQUEST_COUNT) {
      Batch batch = batchScheduled || newTokens.isEmpty() ? dueRetries.poll() : takeNewBatch();
      if (batch == null) {
        return;
      }
      long startMillis = clock.getMonotonicMillis();
      if (startMillis >= batch.expiryMillis()) {
        batch.tokens().forEach(pendingTokens::remove);
        droppedCount.add(batch.tokens().size());
        continue;
      }
      requestCount++;
      // A change during the request needs a later push than this one.
      batch.tokens().forEach(token -> recordPost(token, startMillis));
      var unused =
          receiver
              .postTokens(batch.tokens())
              .whenCompleteAsync((result, failure) -> endRequest(batch, failure), executor);
    }
  }

  private Batch takeNewBatch() {
    List<String> tokens = new ArrayList<>();
    while (!newTokens.isEmpty() && tokens.size() < MAX_BATCH_SIZE) {
      tokens.add(newTokens.remove());
    }
    return new Batch(
        tokens, clock.getMonotonicMillis() + RETRY_TIMEOUT_MILLIS, MIN_RETRY_DELAY_MILLIS);
  }

  private void recordPost(String token, long nowMillis) {
    pendingTokens.remove(token);
    postMillis.remove(token);
    postMillis.put(token, nowMillis);
  }

  private void endRequest(Batch batch, @Nullable Throwable failure) {
    requestCount--;
    if (failure == null) {
      postedCount.add(batch.tokens().size());
    } else {
      logFailure(failure);
      List<String> tokens = new ArrayList<>(batch.tokens());
      tokens.forEach(postMillis::remove);
      tokens.removeIf(token -> !pendingTokens.add(token));
      long delayMillis = batch.retryDelayMillis();
      long nextDelayMillis = Math.min(2 * delayMillis, MAX_RETRY_DELAY_MILLIS);
      if (!tokens.isEmpty()) {
        executor.schedule(
            delayMillis,
            () -> retryBatch(new Batch(tokens, batch.expiryMillis(), nextDelayMillis)));
      }
    }
    startRequests();
  }

  private void retryBatch(Batch batch) {
    dueRetries.add(batch);
    startRequests();
  }

  private void logFailure(Throwable failure) {
    failureCount.increment();
    if (clock.getMonotonicMillis() >= nextLogMillis) {
      nextLogMillis = clock.getMonotonicMillis() + LOG_INTERVAL_MILLIS;
      LOG.warn(
          "A request to the push URL failed: pendingTokenCount={}, cause={}",
          pendingTokens.size(),
          String.valueOf(failure.getCause() == null ? failure : failure.getCause()));
    }
  }

  private void discardOldPosts(long nowMillis) {
    Iterator<Long> times = postMillis.values().iterator();
    while (times.hasNext() && times.next() + MIN_INTERVAL_MILLIS <= nowMillis) {
      times.remove();
    }
  }
}
