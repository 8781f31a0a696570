package app.dunhollow.db.rig.fleetbench;

import static app.dunhollow.db.rig.cluster.OptionChecks.requireAtLeast;

import app.dunhollow.db.error.InvalidRequestException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Scanner;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * This machine's role in a benchmark. By default it has every role. In a distributed run, all
 * machines get the same options except for the index and the output file. They exchange no control
 * messages: each derives the fleet's keys from the seed, and the schedule from its own clock.
 */
final class MachineOptions {
  @Option(
      names = "--host-addresses",
      split = ",",
      paramLabel = "ADDR",
      description =
          "Distributes the run: one machine per address, including those of added hosts. Use a"
              + " private network, because the keys follow from --seed.")
  List<String> hostAddresses = new ArrayList<>();

  @Option(names = "--generators", description = "Machines that share the groups and the load.")
  int generatorCount = 1;

  @Option(names = "--threads", description = "Threads of load devices on each of those machines.")
  int threadCount = 4;

  @Option(names = "--machine-index", description = "From 0: the hosts, and then the generators.")
  int machineIndex;

  @Option(
      names = "--start-at",
      paramLabel = "SECONDS",
      description =
          "Unix time of the first phase of a distributed run. Without it, each machine reads that"
              + " time from standard input after its setup.")
  long startEpochSeconds;

  @Option(
      names = "--measurements",
      paramLabel = "FILE",
      description = "Writes this machine's measurements for `rig bench fleet-report`.")
  @Nullable Path measurementsFile;

  boolean isDistributed() {
    return !hostAddresses.isEmpty();
  }

  boolean runsHost(int hostIndex) {
    return !isDistributed() || machineIndex == hostIndex;
  }

  /** Returns the number of load threads on all machines. */
  int countAllShards() {
    return generatorCount * threadCount;
  }

  boolean runsLoad() {
    return getGeneratorIndex() >= 0 && getGeneratorIndex() < generatorCount;
  }

  /** Returns a negative number on a host's machine. */
  int getGeneratorIndex() {
    return machineIndex - hostAddresses.size();
  }

  /** Returns the start of the first phase as a value of {@link System#nanoTime}. */
  long readStartNanos() {
    if (!isDistributed()) {
      return System.nanoTime();
    }
    if (startEpochSeconds == 0) {
      System.err.println("setup: done; enter the Unix time of the first phase");
      Scanner input = new Scanner(System.in, StandardCharsets.UTF_8);
      if (!input.hasNextLong()) {
        throw new InvalidRequestException("Standard input has no Unix time of the first phase");
      }
      startEpochSeconds = input.nextLong();
    }
    long remainingMillis =
        TimeUnit.SECONDS.toMillis(startEpochSeconds) - System.currentTimeMillis();
    if (remainingMillis < 0) {
      throw new InvalidRequestException(
          "The start time was " + -remainingMillis + " ms ago, expected a time after the setup");
    }
    return System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(remainingMillis);
  }

  Measurements.Origin describeOrigin() {
    return new Measurements.Origin(
        startEpochSeconds, machineIndex, hostAddresses.size() + generatorCount);
  }

  /** {@code hostCount} includes the hosts that events add. */
  void checkRanges(int hostCount, int groupCount, List<Phase> phases) {
    requireAtLeast("--generators", generatorCount, 1);
    requireAtLeast("--threads", threadCount, 1);
    requireAtLeast("--groups", groupCount, generatorCount * threadCount);
    for (Phase phase : phases) {
      if (phase.load().commitRate() > 0) {
        requireAtLeast("online", phase.load().onlineCount(), generatorCount * threadCount);
      }
    }
    if (!isDistributed()) {
      if (generatorCount != 1 || machineIndex != 0 || startEpochSeconds != 0) {
        throw new InvalidRequestException(
            "--generators, --machine-index and --start-at require --host-addresses");
      }
      return;
    }
    requireAtLeast("The number of --host-addresses", hostAddresses.size(), hostCount);
    int machineCount = describeOrigin().machineCount();
    if (machineIndex < 0 || machineIndex >= machineCount) {
      throw new InvalidRequestException(
          "--machine-index is " + machineIndex + ", expected 0 to " + (machineCount - 1));
    }
    if (measurementsFile == null) {
      throw new InvalidRequestException("--host-addresses requires --measurements");
    }
    if (startEpochSeconds != 0) {
      readStartNanos();
    }
  }
}
