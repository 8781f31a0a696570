package app.dunhollow.db.server.fleet;

import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.feature.Feature;
import app.dunhollow.db.replication.feature.FeatureSet;
import app.dunhollow.db.replication.fleet.FleetHost;
import app.dunhollow.db.server.proto.FleetRequest;
import app.dunhollow.db.server.proto.FleetResponse;
import app.dunhollow.db.server.proto.GroupReply;
import app.dunhollow.db.server.proto.GroupRequest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Sends one {@link GroupRequest} to several hosts, as their operator.
 *
 * @param waitUntilDone returns when its argument is complete
 */
record GroupCalls(Machine operator, Consumer<CompletableFuture<?>> waitUntilDone) {
  /** After this time, a call with enough answers no longer waits for the other hosts. */
  private static final long SLOW_HOST_MILLIS = 1_000;

  /** Waits for each host's answer, or for its timeout. */
  List<HostAnswer> callHosts(List<FleetHost> hosts, GroupRequest request) {
    return callHosts(hosts, request, answers -> false);
  }

  /** Counts the slow hosts as unreachable if the others' answers are {@code sufficient}. */
  List<HostAnswer> callHosts(
      List<FleetHost> hosts, GroupRequest request, Predicate<List<HostAnswer>> sufficient) {
    FleetRequest fleetRequest = FleetRequest.newBuilder().setGroups(request).build();
    Map<FleetHost, CompletableFuture<HostAnswer>> calls = new LinkedHashMap<>();
    for (FleetHost host : hosts) {
      calls.put(
          host,
          FleetCall.callHost(operator, host.endpoint(), fleetRequest)
              .handle((response, failure) -> createAnswer(host, response)));
    }
    CompletableFuture<Void> all =
        CompletableFuture.allOf(calls.values().toArray(CompletableFuture<?>[]::new));
    while (!all.isDone()) {
      CompletableFuture<Boolean> elapsed = new CompletableFuture<>();
      Cancellable timer =
          operator
              .environment()
              .scheduler()
              .schedule(SLOW_HOST_MILLIS, () -> elapsed.complete(true));
      waitUntilDone.accept(CompletableFuture.anyOf(all, elapsed));
      timer.cancel();
      if (sufficient.test(listAnswers(calls))) {
        break;
      }
    }
    return listAnswers(calls);
  }

  private static List<HostAnswer> listAnswers(Map<FleetHost, CompletableFuture<HostAnswer>> calls) {
    return calls.entrySet().stream()
        .map(call -> call.getValue().getNow(createAnswer(call.getKey(), null)))
        .toList();
  }

  private static HostAnswer createAnswer(FleetHost host, @Nullable FleetResponse response) {
    if (response == null) {
      return new HostAnswer(host, HostAnswer.Outcome.UNREACHABLE, GroupReply.getDefaultInstance());
    }
    boolean supported =
        new FeatureSet(response.getStatus().getFeatures()).contains(Feature.GROUP_ORDERS);
    HostAnswer.Outcome outcome =
        response.getGroups().getError().isEmpty()
            ? HostAnswer.Outcome.ANSWERED
            : HostAnswer.Outcome.FAILED;
    return new HostAnswer(
        host, supported ? outcome : HostAnswer.Outcome.OUTDATED, response.getGroups());
  }
}
