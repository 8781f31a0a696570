package app.dunhollow.db.rig.relaybench;

import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.runtime.ResourceStack;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.rig.cluster.Build;
import app.dunhollow.db.rig.cluster.ChildProcess;
import app.dunhollow.db.rig.cluster.LocalCluster;
import app.dunhollow.db.transport.relay.RelayPackets;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code dundb rig bench relay}. */
@Command(
    name = "relay",
    description =
        "Measures a relay's UDP throughput, and a light user's loss. Needs Linux. Each thread spins on a core.")
public final class RelayBenchCommand implements Callable<Integer> {
  private static final int MAX_THREAD_COUNT = 60;

  private interface LoadTask<T> {
    T runTask(RelayLoad load) throws IOException;
  }

  @Option(
      names = "--registrations",
      description = "Registered machines (default: ${DEFAULT-VALUE}).")
  int registrationCount = 200_000;

  @Option(
      names = "--rates",
      split = ",",
      required = true,
      description = "Packets a second that each phase dials. Each that arrives is also answered.")
  List<Integer> rates = new ArrayList<>();

  @Option(names = "--seconds", description = "The length of a phase (default: ${DEFAULT-VALUE}).")
  int phaseSeconds = 5;

  @Option(
      names = "--packet-bytes",
      description = "With the relay's header (default: ${DEFAULT-VALUE}).")
  int packetBytes = RelayPackets.MAX_DATAGRAM_BYTES;

  @Option(
      names = "--heavy-percent",
      description =
          "The traffic of 100 machines per thread; the rest is uniform (default: ${DEFAULT-VALUE}).")
  int heavyPercent = 90;

  @Option(names = "--threads", description = "Generator threads (default: ${DEFAULT-VALUE}).")
  int threadCount = 8;

  @Option(names = "--relay-cpus", description = "The relay's cores, as for taskset.")
  @Nullable String relayCpus;

  @Option(names = "--build", paramLabel = "DIR", description = "Run the relay of another checkout.")
  @Nullable Path buildDirectory;

  @Option(names = "--jvm-option", description = "For the relay. Repeatable.")
  List<String> jvmOptions = new ArrayList<>();

  @Override
  public Integer call() throws Exception {
    int machineCount = registrationCount / Math.max(1, threadCount);
    if (threadCount < 1
        || threadCount > MAX_THREAD_COUNT
        || machineCount < RelayLoad.LIGHT_COUNT + RelayLoad.HEAVY_COUNT
        || machineCount > RelayLoad.MAX_MACHINE_COUNT
        || packetBytes < 32
        || packetBytes > RelayPackets.MAX_DATAGRAM_BYTES) {
      throw new InvalidRequestException(
          "Expected 1 to 60 --threads, 120 to 65536 --registrations for each, and 32 to 1232 --packet-bytes");
    }
    ExecutorService threads = Executors.newFixedThreadPool(threadCount);
    try (ResourceStack resources = new ResourceStack()) {
      LocalCluster.Relay relay =
          startRelay(resources.addResource(LocalCluster.createTemporary(null)));
      List<RelayLoad> loads = new ArrayList<>();
      while (loads.size() < threadCount) {
        loads.add(
            resources.addResource(
                new RelayLoad(
                    Address.parse(relay.address()), loads.size(), machineCount, packetBytes)));
      }
      runOnAll(
          threads,
          loads,
          load -> {
            load.createKeys();
            return true;
          });
      long startNanos = System.nanoTime();
      runOnAll(
          threads,
          loads,
          load -> {
            load.registerMachines();
            return true;
          });
      System.out.printf(
          Locale.ROOT,
          "%d registrations in %.1f s%n",
          machineCount * threadCount,
          (System.nanoTime() - startNanos) / 1e9);
      for (int rate : rates) {
        runPhase(threads, loads, relay.process(), rate);
      }
    } finally {
      threads.shutdownNow();
    }
    return 0;
  }

  private LocalCluster.Relay startRelay(LocalCluster cluster) {
    cluster.addJvmOptions(jvmOptions);
    if (relayCpus != null) {
      cluster.setCommandPrefix("relay", List.of("taskset", "-c", relayCpus));
    }
    if (buildDirectory != null) {
      cluster.setBuild("relay", Build.findInCheckout(buildDirectory), List.of());
    }
    return cluster.startRelay("relay", List.of());
  }

  private void runPhase(
      ExecutorService threads, List<RelayLoad> loads, ChildProcess relay, int rate) {
    Duration startCpuTime = relay.getCpuTime();
    long durationNanos = TimeUnit.SECONDS.toNanos(phaseSeconds);
    RelayLoad.Counts counts =
        runOnAll(
                threads,
                loads,
                load -> load.runPhase((double) rate / threadCount, heavyPercent, durationNanos))
            .stream()
            .reduce(RelayLoad.Counts::add)
            .orElseThrow();
    System.out.printf(
        Locale.ROOT,
        "rate %d: offered %d/s, forwarded %d/s; light users lost %.2f%%; a heavy user got %d/s; relay %.2f cores%n",
        rate,
        counts.offeredCount() / phaseSeconds,
        counts.forwardedCount() / phaseSeconds,
        100 - 100.0 * counts.lightForwardedCount() / counts.lightOfferedCount(),
        counts.heavyForwardedCount() / phaseSeconds / RelayLoad.HEAVY_COUNT / threadCount,
        relay.getCpuTime().minus(startCpuTime).toNanos() / (double) durationNanos);
  }

  private static <T> List<T> runOnAll(
      ExecutorService threads, List<RelayLoad> loads, LoadTask<T> task) {
    List<CompletableFuture<T>> results = new ArrayList<>();
    for (RelayLoad load : loads) {
      results.add(
          CompletableFuture.supplyAsync(
              () -> {
                try {
                  return task.runTask(load);
                } catch (IOException e) {
                  throw new UncheckedIOException(e);
                }
              },
              threads));
    }
    return results.stream().map(CompletableFuture::join).toList();
  }
}
