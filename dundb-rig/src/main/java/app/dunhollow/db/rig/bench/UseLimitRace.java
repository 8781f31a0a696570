package app.dunhollow.db.rig.bench;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.files.Directories;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.rig.cluster.DeviceClient;
import app.dunhollow.db.rig.cluster.EmulatedDevice;
import app.dunhollow.db.rig.cluster.Sampling;
import app.dunhollow.db.rig.cluster.Tasks;
import app.dunhollow.db.rig.cluster.Testbed;
import app.dunhollow.db.rig.network.EmulatedMachine;
import app.dunhollow.db.rig.report.Distribution;
import app.dunhollow.db.server.node.ApiClient;
import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** One race for the uses of a new group's invitation, during which hosts fail. */
final class UseLimitRace {
  /** What happens to the disk of a killed host before it restarts. */
  private enum Disk {
    KEPT,
    ERASED,
    RESTORED
  }

  enum Fault {
    NONE(0, Disk.KEPT),
    /** One host is down for the whole race. Every other fault occurs after some admissions. */
    DOWN(1, Disk.KEPT),
    KILL(1, Disk.KEPT),
    ERASE(1, Disk.ERASED),
    RESTORE(1, Disk.RESTORED),
    KILL_ALL(3, Disk.KEPT),
    ERASE_TWO(2, Disk.ERASED),
    RESTORE_TWO(2, Disk.RESTORED),
    ERASE_ALL(3, Disk.ERASED),
    RESTORE_ALL(3, Disk.RESTORED);

    private final int hostCount;
    private final Disk disk;

    Fault(int hostCount, Disk disk) {
      this.hostCount = hostCount;
      this.disk = disk;
    }

    /** Returns whether the hosts may refuse the remaining uses. */
    boolean losesMajority() {
      return hostCount > 1 && disk != Disk.KEPT;
    }
  }

  /**
   * The outcome of one race.
   *
   * @param admittedCount the devices that became writable
   * @param listedCount the joiners in the founder's member list afterward
   */
  record Result(
      Fault fault,
      int admittedAtFault,
      long admittedCount,
      long exhaustedCount,
      long expiredCount,
      int listedCount,
      Distribution decisionSeconds) {}

  /** {@code result} is the code of a rejection, and else the device's state. */
  private record Outcome(String result, double seconds) {}

  /** Spreads the joiners of a race with a fault, so that uses are still open when it occurs. */
  private static final Duration JOIN_INTERVAL = Duration.ofMillis(150);

  private final Testbed testbed;
  private final EmulatedDevice founder;
  private final List<EmulatedDevice> joiners;
  private final Fault fault;
  private final List<Testbed.Server> failingHosts;
  private final AtomicInteger admittedCount = new AtomicInteger();

  UseLimitRace(
      Testbed testbed,
      EmulatedDevice founder,
      List<EmulatedDevice> joiners,
      Fault fault,
      Random random) {
    this.testbed = testbed;
    this.founder = founder;
    this.joiners = joiners;
    this.fault = fault;
    failingHosts = Sampling.shuffleItems(testbed.getHosts(), random).subList(0, fault.hostCount);
  }

  /** Runs the race, with the fault after {@code faultAdmissionCount} admissions. */
  Result runRace(int maxUses, int faultAdmissionCount) {
    if (fault == Fault.DOWN) {
      failingHosts.forEach(host -> host.process().kill());
    }
    String groupId = new NotesGroup(founder).getGroupId();
    String invitation =
        founder
            .client()
            .send(
                "POST", ApiClient.getGroupPath(groupId, "invitations"), Map.of("max_uses", maxUses))
            .requireSuccess()
            .path("invitation")
            .asText();
    founder.awaitReplicated(groupId);
    if (fault.disk == Disk.RESTORED) {
      failingHosts.forEach(UseLimitRace::createBackup);
    }
    boolean interrupted = fault != Fault.NONE && fault != Fault.DOWN;
    Cancellable partition = assignOneHostPerJoiner();
    CompletableFuture<List<Outcome>> race =
        Tasks.supplyAsync(
            () ->
                Tasks.mapInParallel(
                    joiners.size(),
                    index -> {
                      Tasks.sleep(JOIN_INTERVAL.multipliedBy(interrupted ? index : 0));
                      return redeemInvitation(joiners.get(index).client(), groupId, invitation);
                    }));
    int admittedAtFault = 0;
    if (interrupted) {
      Tasks.waitUntil(
          EmulatedDevice.SETUP_TIMEOUT, () -> admittedCount.get() >= faultAdmissionCount);
      Tasks.runInParallel(failingHosts, host -> host.process().kill());
      admittedAtFault = admittedCount.get();
      Tasks.runInParallel(failingHosts, this::restartHost);
    }
    List<Outcome> outcomes = race.join();
    partition.cancel();
    if (fault == Fault.DOWN) {
      failingHosts.forEach(this::restartHost);
    }
    Tasks.waitUntil(
        EmulatedDevice.SETUP_TIMEOUT, () -> countListedJoiners(groupId) >= admittedCount.get());
    Result result =
        new Result(
            fault,
            admittedAtFault,
            admittedCount.get(),
            countResults(outcomes, "INVITATION_EXHAUSTED"),
            countResults(outcomes, "INVITATION_EXPIRED"),
            countListedJoiners(groupId),
            Distribution.of(outcomes, Outcome::seconds));
    Tasks.runInParallel(joiners, joiner -> joiner.client().forgetGroup(groupId));
    return result;
  }

  /** Each joiner reaches one live host only, so that the hosts compete. */
  private Cancellable assignOneHostPerJoiner() {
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
    return testbed
        .getNetwork()
        .cutLinks(
            (sender, receiver) ->
                liveHosts.contains(receiver)
                    && !hostByJoiner.getOrDefault(sender, receiver).equals(receiver));
  }

  private static void createBackup(Testbed.Server host) {
    host.process().pause();
    Directories.copyTree(requireNonNull(host.dataDirectory()), getBackupDirectory(host));
    host.process().resume();
  }

  private void restartHost(Testbed.Server host) {
    if (fault.disk == Disk.ERASED) {
      Directories.deleteTree(requireNonNull(host.dataDirectory()));
    } else if (fault.disk == Disk.RESTORED) {
      Directories.copyTree(getBackupDirectory(host), requireNonNull(host.dataDirectory()));
    }
    host.process().start();
  }

  private static Path getBackupDirectory(Testbed.Server host) {
    return Path.of(host.dataDirectory() + "-backup");
  }

  private Outcome redeemInvitation(DeviceClient joiner, String groupId, String invitation) {
    long startNanos = System.nanoTime();
    joiner.joinGroup(invitation);
    JsonNode status = joiner.awaitStatus(groupId, "writable", EmulatedDevice.SETUP_TIMEOUT);
    String state = status.path("state").asText();
    if (state.equals("WRITABLE")) {
      admittedCount.incrementAndGet();
    }
    return new Outcome(
        state.equals("REJECTED") ? status.path("last_error").path("code").asText() : state,
        (System.nanoTime() - startNanos) / 1e9);
  }

  private int countListedJoiners(String groupId) {
    return founder
            .client()
            .send("GET", ApiClient.getGroupPath(groupId, "members"), null)
            .requireSuccess()
            .path("members")
            .size()
        - 1;
  }

  private static long countResults(List<Outcome> outcomes, String result) {
    return outcomes.stream().filter(outcome -> outcome.result().equals(result)).count();
  }
}
