package app.dunhollow.db.rig.fleetbench;

import app.dunhollow.db.core.files.Directories;
import app.dunhollow.db.rig.cluster.Build;
import app.dunhollow.db.rig.cluster.ChildProcess;
import app.dunhollow.db.rig.cluster.Tasks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Causes this machine's part of each {@link Event}: the faults of its hosts, and those of its load
 * devices' links.
 *
 * @param startNanos the start of the first phase
 */
record EventRunner(HostProcesses hosts, LoadGenerator generator, long startNanos) {
  private static final Duration SETTLE_TIMEOUT = Duration.ofMinutes(10);

  /** Waits for the start of {@code event}, and returns lines for the report once it has ended. */
  List<String> runEvent(Event event) {
    Tasks.sleepUntil(startNanos + TimeUnit.SECONDS.toNanos(event.atSecond()));
    long endNanos = startNanos + TimeUnit.SECONDS.toNanos(event.atSecond() + event.seconds());
    List<Integer> indexes = editHostList(event);
    List<CompletableFuture<String>> results =
        hosts.getLocalHosts().stream()
            .filter(host -> indexes.contains(host.index()))
            .map(host -> Tasks.supplyAsync(() -> affectHost(event, host, endNanos)))
            .toList();
    if (event.kind() == Event.Kind.CUT) {
      setLoss(indexes, event.lossPercent() / 100);
      Tasks.sleepUntil(endNanos);
      setLoss(indexes, 0);
    }
    if (event.seconds() > 0) {
      Tasks.sleepUntil(endNanos);
      generator.startConvergenceCheck(endNanos);
    }
    return Tasks.awaitAll(results).stream().filter(line -> !line.isEmpty()).toList();
  }

  /** Returns the indexes of the affected hosts. */
  private List<Integer> editHostList(Event event) {
    try {
      if (event.kind() == Event.Kind.ADD) {
        int index = hosts.addHost();
        hosts.startHost(index);
        return List.of(index);
      }
      List<Integer> indexes = event.selectHosts(hosts.getHostCount());
      if (event.kind() == Event.Kind.DRAIN) {
        for (int index : indexes) {
          hosts.drainHost(index);
        }
      }
      return indexes;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void setLoss(List<Integer> hostIndexes, double fraction) {
    hostIndexes.forEach(index -> generator.conditions.setLoss(hosts.getAddress(index), fraction));
  }

  private String affectHost(Event event, HostProcess host, long endNanos) {
    ChildProcess process = host.process();
    String outcome =
        switch (event.kind()) {
          case KILL -> {
            process.kill();
            yield restartHost(host, endNanos);
          }
          case ERASE -> {
            process.kill();
            Directories.deleteTree(host.dataDirectory());
            yield restartHost(host, endNanos);
          }
          case UPGRADE -> {
            process.terminate();
            process.setBuild(Build.getCurrent(), List.of());
            yield restartHost(host, endNanos);
          }
          case PAUSE -> {
            process.pause();
            Tasks.sleepUntil(endNanos);
            process.resume();
            yield "";
          }
          case SLOW -> {
            CpuQuota.limitProcess(process, event.cores(), endNanos);
            yield "";
          }
          case FSYNC -> {
            hosts.getFsyncDelay().setDelayMillis(host.index(), event.fsyncMillis());
            Tasks.sleepUntil(endNanos);
            hosts.getFsyncDelay().setDelayMillis(host.index(), 0);
            yield "";
          }
          case ADD, DRAIN -> describeDuration("settled", () -> hosts.awaitSettled(SETTLE_TIMEOUT));
          case HEAP -> "live heap " + host.measureLiveHeapBytes() / 1024 + " KiB";
          case CUT, EXTERNAL -> "";
        };
    return outcome.isEmpty() ? "" : event.text() + ": host " + host.index() + " " + outcome;
  }

  private String restartHost(HostProcess host, long timeNanos) {
    Tasks.sleepUntil(timeNanos);
    String ready =
        describeDuration(
            "ready",
            () -> {
              host.process().start();
              return true;
            });
    long startBytes = host.measureStoredBytes();
    long readyNanos = System.nanoTime();
    String repaired =
        describeDuration(
            "repaired",
            () ->
                Tasks.waitUntil(
                    SETTLE_TIMEOUT,
                    () -> {
                      Tasks.sleep(Duration.ofMillis(200));
                      Measurements.HostState state = host.readState(0);
                      return state != null && state.pendingRepairCount() == 0;
                    }));
    double megabytes = Math.max(0, host.measureStoredBytes() - startBytes) / 1e6;
    return String.format(
        Locale.ROOT,
        "%s, then %s; its tables grew by %.0f MB, or %.1f MB/s",
        ready,
        repaired,
        megabytes,
        megabytes * 1e9 / (System.nanoTime() - readyNanos));
  }

  private static String describeDuration(String state, BooleanSupplier awaitState) {
    long beginNanos = System.nanoTime();
    boolean reached = awaitState.getAsBoolean();
    return String.format(
        Locale.ROOT,
        "%s%s after %.1f s",
        reached ? "" : "NOT ",
        state,
        (System.nanoTime() - beginNanos) / 1e9);
  }
}
