package app.dunhollow.db.rig.fleetbench.device;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Times how long each connected device needs until it has an upstream in all of its groups, and
 * every commit that was replicated or on a connected device when the check began.
 */
final class ConvergenceCheck {
  private static final long POLL_INTERVAL_MILLIS = 100;
  private static final int TIMEOUT_MILLIS = 60_000;

  private record PendingDevice(LoadDevice device, OperationLog.Operation operation) {}

  private final ShardContext context;
  private final List<PendingDevice> pendingDevices = new ArrayList<>();

  /** By the index of the chain. */
  private final Map<LoadGroup, long[]> expectedSequences = new HashMap<>();

  private final long deadlineMillis;

  ConvergenceCheck(ShardContext context, List<LoadDevice> devices, long startNanos) {
    this.context = context;
    deadlineMillis = context.getNowMillis() + TIMEOUT_MILLIS;
    for (LoadDevice device : devices) {
      device.members.forEach(
          member -> expectedSequences.computeIfAbsent(member.group, this::listSequences));
      pendingDevices.add(
          new PendingDevice(
              device,
              context.operations.startOperation(
                  OperationKind.CONVERGENCE, startNanos, TIMEOUT_MILLIS)));
    }
    pollDevices();
  }

  boolean isRunning() {
    return !pendingDevices.isEmpty();
  }

  private long[] listSequences(LoadGroup group) {
    return group.chains.stream()
        .mapToLong(
            chain ->
                chain.writer != null && chain.writer.isOnline()
                    ? chain.latest.sequence()
                    : chain.replicatedSequence)
        .toArray();
  }

  private void pollDevices() {
    long nowNanos = System.nanoTime();
    pendingDevices.removeIf(
        pending -> {
          if (!pending.device().members.get(0).isOnline()) {
            pending.operation().discard();
          } else if (pending.device().members.stream().allMatch(this::hasConverged)) {
            pending.operation().finish(nowNanos);
          } else {
            return context.getNowMillis() > deadlineMillis;
          }
          return true;
        });
    if (isRunning()) {
      context.loop.schedule(POLL_INTERVAL_MILLIS, this::pollDevices);
    }
  }

  private boolean hasConverged(LoadMember member) {
    long[] sequences = requireNonNull(expectedSequences.get(member.group));
    return member.getUpstream() != null
        && IntStream.range(0, sequences.length)
            .allMatch(
                index ->
                    member.log.getSequence(member.group.chains.get(index)) >= sequences[index]);
  }
}
