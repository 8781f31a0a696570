package app.dunhollow.db.server.push;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.net.PeerLiveness;
import app.dunhollow.db.core.runtime.SerialExecutor;
import app.dunhollow.db.replication.HostPolicy;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.proto.PushQuery;
import app.dunhollow.db.replication.proto.PushReport;
import app.dunhollow.db.replication.proto.PushRequest;
import app.dunhollow.db.replication.proto.PushResponse;
import app.dunhollow.db.replication.proto.PushWake;
import app.dunhollow.db.replication.push.PushCall;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Batches the queries and wakes for each other host. A callback gets null if its host is down, late
 * or without the feature. Confined to the push executor.
 */
final class HostCalls {
  /** Plus two round trips. Polls take longer to find a failed host than a push may take. */
  static final long TIMEOUT_MILLIS = 200;

  private static final long BATCH_DELAY_MILLIS = 10;
  private static final int MAX_BATCH_SIZE = 256;

  /** After a timeout, a host is not called for this long, so that one push waits only once. */
  private static final long FAILURE_MEMORY_MILLIS = 1_000;

  private static final class Batch {
    final PushRequest.Builder request = PushRequest.newBuilder();
    final List<Consumer<@Nullable PushReport>> queryCallbacks = new ArrayList<>();
    final List<Consumer<@Nullable Integer>> wakeCallbacks = new ArrayList<>();
  }

  /** The first and the latest survey in a row that a host has not answered. */
  private record Outage(long startMillis, long endMillis) {}

  private final Machine machine;
  private final HostPolicy policy;
  private final SerialExecutor executor;
  private final Map<MachineId, Batch> batches = new HashMap<>();
  private final Map<MachineId, Long> failureMillis = new HashMap<>();
  private final Map<MachineId, Outage> outages = new HashMap<>();

  HostCalls(Machine machine, HostPolicy policy, SerialExecutor executor) {
    this.machine = machine;
    this.policy = policy;
    this.executor = executor;
  }

  boolean isAvailable(MachineId host) {
    return !policy.isUnreachable(host)
        && failureMillis.getOrDefault(host, Long.MIN_VALUE)
            < getNowMillis() - FAILURE_MEMORY_MILLIS;
  }

  /** Records that a survey lacks the report of {@code host}, and returns since when they do. */
  long recordMissingReport(MachineId host) {
    long nowMillis = getNowMillis();
    Outage known = outages.get(host);
    // The host can have returned and failed again between two surveys.
    long startMillis =
        known == null || known.endMillis() < nowMillis - PushOutbox.MIN_INTERVAL_MILLIS
            ? nowMillis
            : known.startMillis();
    outages.put(host, new Outage(startMillis, nowMillis));
    return startMillis;
  }

  void sendQuery(Endpoint host, PushQuery query, Consumer<@Nullable PushReport> callback) {
    Batch batch = getBatch(host);
    batch.request.addQueries(query);
    batch.queryCallbacks.add(callback);
  }

  void sendWake(Endpoint host, PushWake wake, Consumer<@Nullable Integer> callback) {
    Batch batch = getBatch(host);
    batch.request.addWakes(wake);
    batch.wakeCallbacks.add(callback);
  }

  private Batch getBatch(Endpoint host) {
    Batch open = batches.get(host.id());
    if (open != null && open.queryCallbacks.size() + open.wakeCallbacks.size() < MAX_BATCH_SIZE) {
      return open;
    }
    Batch batch = new Batch();
    batches.put(host.id(), batch);
    executor.schedule(BATCH_DELAY_MILLIS, () -> sendBatch(host, batch));
    return batch;
  }

  private void sendBatch(Endpoint host, Batch batch) {
    batches.remove(host.id(), batch);
    PeerLiveness liveness = machine.network().findLiveness(host.id());
    long timeoutMillis = TIMEOUT_MILLIS + (liveness == null ? 0 : 2 * liveness.roundTripMillis());
    var unused =
        PushCall.callHost(machine, host, batch.request.build(), timeoutMillis)
            .thenAccept(response -> executor.execute(() -> completeBatch(host, batch, response)));
  }

  private void completeBatch(Endpoint host, Batch batch, Optional<PushResponse> result) {
    if (result.isEmpty()) {
      failureMillis.put(host.id(), getNowMillis());
    } else if (result.get().getReportsCount() > 0) {
      outages.remove(host.id());
    }
    PushResponse response = result.orElse(PushResponse.getDefaultInstance());
    runCallbacks(batch.queryCallbacks, response.getReportsList());
    runCallbacks(batch.wakeCallbacks, response.getWakeDelayMillisList());
  }

  private static <T> void runCallbacks(List<Consumer<@Nullable T>> callbacks, List<T> results) {
    for (int index = 0; index < callbacks.size(); index++) {
      callbacks.get(index).accept(index < results.size() ? results.get(index) : null);
    }
  }

  private long getNowMillis() {
    return machine.environment().clock().getMonotonicMillis();
  }
}
