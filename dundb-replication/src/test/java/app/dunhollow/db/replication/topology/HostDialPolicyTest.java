package app.dunhollow.db.replication.topology;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.replication.channel.Candidate;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.proto.Route;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HostDialPolicyTest {
  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final Random random = new Random(1);
  private final List<Endpoint> hosts =
      Stream.generate(() -> new Endpoint(Identity.generate(random).getId(), List.of()))
          .limit(3)
          .toList();
  private final Set<MachineId> failedHosts = new HashSet<>();
  private final HostDialPolicy policy =
      new HostDialPolicy(
          new EventLoop(new Environment(scheduler, random, scheduler), Runnable::run),
          failedHosts::contains,
          host -> false);

  @Test
  void dialsEachHostOnlyWhenItsPredecessorIsLateOrHasFailed() {
    assertThat(describeCandidates(policy.selectWithoutUpstream(hosts))).containsExactly("0 NORMAL");

    scheduler.advanceTime(HostDialPolicy.HEDGE_DELAY_MILLIS);
    assertThat(policy.selectWithoutUpstream(hosts)).hasSize(2);

    failedHosts.add(hosts.get(1).id());
    assertThat(policy.selectWithoutUpstream(hosts)).hasSize(3);
  }

  @Test
  void lostUpstreamCostsOneFurtherDialAtOnce() {
    assertThat(selectBeside(0)).isEmpty();

    assertThat(describeCandidates(policy.selectWithoutUpstream(hosts)))
        .containsExactly("0 NORMAL", "1 NORMAL");
  }

  @Test
  void upstreamWithAMajorityNeedsOnlyAnOptionalDialToTheHostThatItLacks() {
    assertThat(selectBeside(1, 0)).containsExactly("0 LOW");
    assertThat(selectBeside(1)).containsExactly("0 LOW");

    scheduler.advanceTime(HostDialPolicy.SETTLING_MILLIS);
    assertThat(selectBeside(1)).isEmpty();
    assertThat(selectBeside(1, 0, 2)).containsExactly("0 NORMAL", "2 NORMAL");
  }

  @Test
  void slowUpstreamIsDemotedAtMostOnceAMinute() {
    selectBeside(0);
    assertThat(awaitConfirmation(1, HostDialPolicy.SLOW_CONFIRMATION_MILLIS + 199)).isFalse();
    assertThat(awaitConfirmation(2, HostDialPolicy.SLOW_CONFIRMATION_MILLIS + 200)).isTrue();

    assertThat(policy.orderHosts(hosts)).containsExactly(hosts.get(1), hosts.get(2), hosts.get(0));
    assertThat(selectBeside(0)).containsExactly("1 LOW");
    assertThat(selectBeside(1)).isEmpty();
    assertThat(awaitConfirmation(3, 50_000)).isFalse();
  }

  /** Returns whether the upstream is demoted after {@code millis} at a round trip of 100 ms. */
  private boolean awaitConfirmation(long position, long millis) {
    policy.checkConfirmations(true, position, 100);
    scheduler.advanceTime(millis);
    return policy.checkConfirmations(true, position, 100);
  }

  private List<String> selectBeside(int upstreamRank, int... unreachableRanks) {
    Route.Builder route = Route.newBuilder();
    Arrays.stream(unreachableRanks)
        .forEach(rank -> route.addUnreachableHosts(hosts.get(rank).id().bytes()));
    return describeCandidates(
        policy.selectBesideUpstream(
            policy.orderHosts(hosts), hosts.get(upstreamRank).id(), route.build(), false));
  }

  private List<String> describeCandidates(List<Candidate> candidates) {
    return candidates.stream()
        .map(candidate -> hosts.indexOf(candidate.endpoint()) + " " + candidate.priority())
        .toList();
  }
}
