package app.dunhollow.db.rig.fleetbench;

import app.dunhollow.db.rig.cluster.Tasks;
import app.dunhollow.db.rig.fleetbench.device.DeviceShard;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Samples this Linux machine, its hosts and its load devices once a second. */
record UsageSampler(HostProcesses hosts, LoadGenerator generator) {
  /** The unit of /proc/stat. */
  private static final double TICKS_PER_SECOND = 100;

  /** Totals since the start of the machine or the process. */
  private record Counters(
      Map<Integer, Long> hostMillis,
      Map<String, Double> recentThreadSeconds,
      long generatorNanos,
      long busyTicks,
      long stolenTicks,
      long udpDropCount,
      CompletableFuture<DeviceShard.Sample> devices) {}

  /** Returns after {@code seconds} from {@code startNanos}, with one element for each. */
  List<Measurements.Usage> sampleSeconds(long startNanos, int seconds) {
    ThreadTimes threads = new ThreadTimes();
    List<Counters> counters = new ArrayList<>();
    for (int second = 0; second <= seconds; second++) {
      Tasks.sleepUntil(startNanos + TimeUnit.SECONDS.toNanos(second));
      counters.add(readCounters(threads));
    }
    return IntStream.range(0, seconds)
        .mapToObj(second -> computeUsage(counters.get(second), counters.get(second + 1)))
        .toList();
  }

  private Counters readCounters(ThreadTimes threads) {
    // user, nice, system, idle, iowait, irq, softirq, steal
    long[] ticks = readNumbers("/proc/stat", "cpu ");
    // InDatagrams, NoPorts, InErrors, OutDatagrams, RcvbufErrors
    long[] udp = readNumbers("/proc/net/snmp", "Udp: ");
    return new Counters(
        hosts.readCpuMillis(),
        threads.takeSeconds(hosts.getLocalHosts()),
        ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos(),
        ticks[0] + ticks[1] + ticks[2] + ticks[5] + ticks[6],
        ticks[7],
        udp[4],
        generator.takeSample());
  }

  /** A sample that was taken late moves CPU time between two seconds, and keeps their sum. */
  private static Measurements.Usage computeUsage(Counters start, Counters end) {
    Map<Integer, Double> hostCores = new TreeMap<>();
    end.hostMillis.forEach(
        (index, millis) ->
            hostCores.put(index, (millis - start.hostMillis.getOrDefault(index, 0L)) / 1e3));
    return new Measurements.Usage(
        hostCores,
        end.recentThreadSeconds,
        (end.generatorNanos - start.generatorNanos) / 1e9,
        (end.busyTicks - start.busyTicks) / TICKS_PER_SECOND,
        (end.stolenTicks - start.stolenTicks) / TICKS_PER_SECOND,
        end.udpDropCount - start.udpDropCount,
        end.devices.join().subtractTraffic(start.devices.join()));
  }

  /** Parses the first line of {@code file} that has {@code prefix} and then only numbers. */
  private static long[] readNumbers(String file, String prefix) {
    try (Stream<String> lines = Files.lines(Path.of(file))) {
      String line =
          lines.filter(each -> each.matches(prefix + "[ 0-9]+")).findFirst().orElseThrow();
      return Arrays.stream(line.substring(prefix.length()).strip().split(" +", -1))
          .mapToLong(Long::parseLong)
          .toArray();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
