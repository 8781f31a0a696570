package app.dunhollow.db.rig.bench;

import static app.dunhollow.db.rig.cluster.TestbedOptions.requireAtLeast;

import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.rig.cluster.DeviceClient;
import app.dunhollow.db.rig.cluster.EmulatedDevice;
import app.dunhollow.db.rig.cluster.Tasks;
import app.dunhollow.db.rig.cluster.Testbed;
import app.dunhollow.db.rig.cluster.TestbedOptions;
import app.dunhollow.db.rig.network.DelayRange;
import app.dunhollow.db.rig.network.EmulatedMachine;
import app.dunhollow.db.rig.report.Distribution;
import app.dunhollow.db.rig.report.Report;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
        "Races devices for a limited invitation, with three hosts and then with one killed.")
final class UseLimitBenchCommand implements Callable<Integer> {
  private static final int HOST_COUNT = 3;
  private static final int DEVICES_PER_PROCESS = 25;

  /** {@code result} is the code of a rejection, and else the device's state. */
  private record Outcome(String result, double seconds) {}

  record Race(
      int liveHostCount, long admittedCount, long exhaustedCount, Distribution decisionSeconds) {}

  record UseLimitReport(long seed, String delayMillis, List<Race> races, List<String> failures)
      implements Report {
    @Override
    public List<String> formatLines() {
      List<String> lines = new ArrayList<>();
      for (Race race : races) {
        lines.add(
            "%d live hosts: %d admitted, %d rejected as exhausted"
                .formatted(race.liveHostCount(), race.admittedCount(), race.exhaustedCount()));
        lines.add(race.decisionSeconds().formatLine("redemption to result (s)", 2));
      }
      return lines;
    }
  }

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
    requireAtLeast("--max-uses", maxUses, 1);
    requireAtLeast("--joiners", joinerCount, maxUses);
    Random random = new Random(options.getSeed());
    List<Race> races = new ArrayList<>();
    try (Testbed testbed = new Testbed(options)) {
      testbed.startHosts(HOST_COUNT);
      EmulatedDevice founder = testbed.startNode("founder", testbed.getFleetOptions());
      List<EmulatedDevice> joiners =
          testbed.startDeviceProcesses("joiner", joinerCount, DEVICES_PER_PROCESS, List.of());
      joiners.forEach(
          joiner -> joiner.machine().setDelay(Duration.ofMillis(delayRange.drawMillis(random))));
      races.add(runRace(testbed, founder, joiners));
      testbed.getHosts().get(random.nextInt(HOST_COUNT)).process().kill();
      races.add(runRace(testbed, founder, joiners));
    }
    List<String> failures =
        races.stream()
            .filter(
                race ->
                    race.admittedCount() != maxUses
                        || race.exhaustedCount() != joinerCount - maxUses)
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

  /** Each joiner reaches one live host only, so that the hosts compete. */
  private Race runRace(Testbed testbed, EmulatedDevice founder, List<EmulatedDevice> joiners) {
    String groupId = new NotesGroup(founder).getGroupId();
    String invitation =
        founder
            .client()
            .send(
                "POST",
                DeviceClient.getGroupPath(groupId, "invitations"),
                Map.of("max_uses", maxUses))
            .requireSuccess()
            .path("invitation")
            .asText();
    founder.awaitReplicated(groupId);
    List<EmulatedMachine> liveHosts =
        testbed.getHosts().stream()
            .filter(host -> host.process().isAlive())
            .map(Testbed.Server::machine)
            .toList();
    Map<EmulatedMachine, EmulatedMachine> hostByJoiner = new HashMap<>();
    joiners.forEach(
        joiner ->
            hostByJoiner.put(
                joiner.machine(), liveHosts.get(hostByJoiner.size() % liveHosts.size())));
    Cancellable partition =
        testbed
            .getNetwork()
            .cutLinks(
                (sender, receiver) ->
                    liveHosts.contains(receiver)
                        && !hostByJoiner.getOrDefault(sender, receiver).equals(receiver));
    List<Outcome> outcomes =
        Tasks.mapInParallel(
            joinerCount,
            index -> redeemInvitation(joiners.get(index).client(), groupId, invitation));
    partition.cancel();
    return new Race(
        liveHosts.size(),
        countResults(outcomes, "WRITABLE"),
        countResults(outcomes, "INVITATION_EXHAUSTED"),
        Distribution.of(outcomes, Outcome::seconds));
  }

  private static Outcome redeemInvitation(DeviceClient joiner, String groupId, String invitation) {
    long startNanos = System.nanoTime();
    joiner.joinGroup(invitation);
    JsonNode status = joiner.awaitStatus(groupId, "writable", EmulatedDevice.SETUP_TIMEOUT);
    String state = status.path("state").asText();
    return new Outcome(
        state.equals("REJECTED") ? status.path("last_error").path("code").asText() : state,
        (System.nanoTime() - startNanos) / 1e9);
  }

  private static long countResults(List<Outcome> outcomes, String result) {
    return outcomes.stream().filter(outcome -> outcome.result().equals(result)).count();
  }
}
