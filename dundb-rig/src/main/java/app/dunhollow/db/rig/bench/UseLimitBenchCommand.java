package app.dunhollow.db.rig.bench;

import static app.dunhollow.db.rig.cluster.OptionChecks.requireAtLeast;

import app.dunhollow.db.rig.cluster.EmulatedDevice;
import app.dunhollow.db.rig.cluster.Testbed;
import app.dunhollow.db.rig.cluster.TestbedOptions;
import app.dunhollow.db.rig.network.DelayRange;
import app.dunhollow.db.rig.report.Report;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code dundb rig bench use-limit}: devices race for the uses of one invitation. */
@Command(
    name = "use-limit",
    showDefaultValues = true,
    sortOptions = false,
    description =
        "Races devices for a limited invitation, while three hosts are killed, erased or restored.")
final class UseLimitBenchCommand implements Callable<Integer> {
  private static final int HOST_COUNT = 3;
  private static final int DEVICES_PER_PROCESS = 25;

  record UseLimitReport(
      long seed, String delayMillis, List<UseLimitRace.Result> races, List<String> failures)
      implements Report {
    @Override
    public List<String> formatLines() {
      return races.stream()
          .map(
              race ->
                  "%-11s after %2d admissions: %2d admitted, %2d exhausted, %2d expired; slowest result %.1f s"
                      .formatted(
                          race.fault(),
                          race.admittedAtFault(),
                          race.admittedCount(),
                          race.exhaustedCount(),
                          race.expiredCount(),
                          race.decisionSeconds().max()))
          .toList();
    }
  }

  @Option(names = "--faults", split = ",", description = "Any of: ${COMPLETION-CANDIDATES}.")
  List<UseLimitRace.Fault> faults = List.of(UseLimitRace.Fault.values());

  @Option(names = "--rounds", description = "Races per fault.")
  int roundCount = 1;

  @Option(names = "--joiners", description = "Devices that redeem the invitation at once.")
  int joinerCount = 50;

  @Option(names = "--max-uses", description = "The invitation's use limit.")
  int maxUses = 10;

  @Option(
      names = "--delay-ms",
      paramLabel = "N|MIN-MAX",
      converter = DelayRange.Converter.class,
      description = "One-way delay, drawn per joiner.")
  DelayRange delayRange = new DelayRange(50, 50);

  @Mixin TestbedOptions options = new TestbedOptions();

  @Override
  public Integer call() throws IOException {
    requireAtLeast("--rounds", roundCount, 1);
    requireAtLeast("--max-uses", maxUses, 1);
    requireAtLeast("--joiners", joinerCount, maxUses);
    Random random = new Random(options.getSeed());
    List<UseLimitRace.Result> races = new ArrayList<>();
    try (Testbed testbed = new Testbed(options)) {
      testbed.startHosts(HOST_COUNT);
      EmulatedDevice founder = testbed.startNode("founder", testbed.getFleetOptions());
      List<EmulatedDevice> joiners =
          testbed.startDeviceProcesses("joiner", joinerCount, DEVICES_PER_PROCESS, List.of());
      joiners.forEach(
          joiner -> joiner.machine().setDelay(Duration.ofMillis(delayRange.drawMillis(random))));
      for (UseLimitRace.Fault fault : faults) {
        for (int round = 0; round < roundCount; round++) {
          races.add(
              new UseLimitRace(testbed, founder, joiners, fault, random)
                  .runRace(maxUses, 1 + random.nextInt((maxUses + 1) / 2)));
        }
      }
    }
    List<String> failures =
        races.stream()
            .filter(race -> !isExpected(race))
            .map(
                race ->
                    "Expected "
                        + maxUses
                        + " admissions, and a rejection of every other joiner: "
                        + race)
            .toList();
    return new UseLimitReport(options.getSeed(), delayRange.toString(), races, failures)
        .publishTo(options.getOutputDirectory());
  }

  /**
   * Hosts that have lost a majority of their disks may admit fewer, and reject the rest as expired.
   */
  private boolean isExpected(UseLimitRace.Result race) {
    return race.listedCount() == race.admittedCount()
        && race.admittedCount() + race.exhaustedCount() + race.expiredCount() == joinerCount
        && (race.fault().losesMajority()
            ? race.admittedCount() <= maxUses
            : race.admittedCount() == maxUses && race.expiredCount() == 0);
  }
}
