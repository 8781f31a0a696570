package app.dunhollow.db.replication.watch;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.PeerNetwork;
import app.dunhollow.db.core.net.PeerStream;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.channel.BufferedListener;
import app.dunhollow.db.replication.join.EndpointMessages;
import app.dunhollow.db.replication.proto.DormantRecord;
import app.dunhollow.db.replication.proto.WatchRequest;
import app.dunhollow.db.transport.virtual.VirtualNetwork;
import app.dunhollow.db.transport.virtual.VirtualTransport;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A device and the watch servers of three hosts, in virtual time. */
class GroupWatcherTest {
  private static final long DELAY_MILLIS = 50;
  private static final long DAY_MILLIS = 86_400_000;

  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final Random random = new Random(1);
  private final Environment environment = new Environment(scheduler, random, scheduler);
  private final VirtualNetwork network = new VirtualNetwork(scheduler, random);
  private final List<TestHost> hosts = new ArrayList<>();
  private VirtualTransport device;
  private Machine machine;
  private GroupWatcher watcher;

  @BeforeEach
  void startMachines() {
    network.setDefaultDelayMillis(DELAY_MILLIS);
    IntStream.range(0, 3).forEach(index -> hosts.add(new TestHost(index)));
    Identity identity = Identity.generate(random);
    device = network.attach(identity.getId(), List.of());
    machine = new Machine(identity, environment, device.startProcess(identity, environment));
    watcher = new GroupWatcher(machine);
  }

  @Test
  void hundredUnchangedGroupsAreConfirmedInTwentyKilobytes() {
    List<TestWatch> watches = new ArrayList<>();
    // A new process reads its records one after another.
    for (int count = 0; count < 100; count++) {
      watches.addAll(addWatches(1));
      scheduler.advanceTime(1);
    }

    scheduler.advanceTime(1_000);

    assertThat(watches).allMatch(watch -> watch.status.caughtUp() && !watch.openDue);
    assertThat(network.getByteCount()).isLessThan(20_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void changeOnAnyMajorityOpensOnlyItsGroup(int unchangedHostIndex) {
    List<TestWatch> watches = addWatches(300);
    scheduler.advanceTime(2_000);
    TestWatch changed = watches.get(200);

    hosts.stream()
        .filter(host -> host != hosts.get(unchangedHostIndex))
        .forEach(host -> host.changeGroup(changed.groupId));
    scheduler.advanceTime(2 * DELAY_MILLIS);

    assertThat(watches).filteredOn(watch -> watch.openDue).containsExactly(changed);
  }

  /** The host may be cut off from the others, and an open group would then fetch from it. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void changeOnOneHostOpensItsGroup(int hostIndex) {
    TestWatch watch = new TestWatch(false, DAY_MILLIS);
    scheduler.advanceTime(1_000);

    hosts.get(hostIndex).changeGroup(watch.groupId);

    assertThat(scheduler.runUntil(() -> watch.openDue, 4_000)).isTrue();
  }

  @Test
  void hostOpensAnUnchangedGroupOnlyOnTheDevicesThatItRequests() {
    List<TestWatch> watches = addWatches(2);
    scheduler.advanceTime(1_000);
    WatchServer server = hosts.get(0).server;

    server.requestSessions(watches.get(0).groupId, Set.of(machine.identity().getId()));
    server.requestSessions(watches.get(1).groupId, Set.of(Identity.generate(random).getId()));
    scheduler.advanceTime(2 * DELAY_MILLIS);

    assertThat(watches).filteredOn(watch -> watch.openDue).containsExactly(watches.get(0));
  }

  @Test
  void requestOpensALaterWatchUnlessItWasCancelled() {
    List<TestWatch> watches = addWatches(2);
    Set<MachineId> devices = Set.of(machine.identity().getId());
    hosts.get(0).server.requestSessions(watches.get(0).groupId, devices);
    hosts.get(0).server.requestSessions(watches.get(1).groupId, devices).cancel();

    scheduler.advanceTime(1_000);

    assertThat(watches).filteredOn(watch -> watch.openDue).containsExactly(watches.get(0));
  }

  @Test
  void thirdHostReplacesOneThatIsCutOff() {
    TestWatch watch = new TestWatch(true, DAY_MILLIS);
    scheduler.advanceTime(1_000);

    network.isolateMachine(hosts.get(0).transport);
    scheduler.advanceTime(30_000);
    assertThat(watch.status.caughtUp()).isTrue();
    assertThat(watch.openDue).isFalse();

    hosts.get(2).changeGroup(watch.groupId);
    assertThat(scheduler.runUntil(() -> watch.openDue, 2 * DELAY_MILLIS)).isTrue();
  }

  @Test
  void withoutAMajorityOnlyAGroupWithDialableMembersOpens() {
    TestWatch withMembers = new TestWatch(true, DAY_MILLIS);
    TestWatch withoutMembers = new TestWatch(false, DAY_MILLIS);
    scheduler.advanceTime(1_000);

    network.isolateMachine(device);
    assertThat(scheduler.runUntil(() -> withMembers.openDue, 10_000)).isTrue();
    scheduler.advanceTime(600_000);
    assertThat(withoutMembers.status.caughtUp()).isFalse();
    assertThat(withoutMembers.openDue).isFalse();

    hosts.forEach(host -> host.changeGroup(withoutMembers.groupId));
    network.healAllLinks();
    assertThat(scheduler.runUntil(() -> withoutMembers.openDue, 5_000)).isTrue();
  }

  @Test
  void restartedHostsAreAskedAgain() {
    TestWatch watch = new TestWatch(false, DAY_MILLIS);
    scheduler.advanceTime(1_000);

    for (TestHost host : hosts) {
      host.transport.killProcess();
      host.digests.remove(watch.groupId);
      host.start();
    }

    assertThat(scheduler.runUntil(() -> watch.openDue, 10_000)).isTrue();
  }

  @Test
  void exchangeTakesARoundTripToAMajority() {
    TestWatch watch = new TestWatch(false, DAY_MILLIS);
    scheduler.advanceTime(1_000);
    long requestMillis = scheduler.getWallMillis() + GroupWatcher.BATCH_DELAY_MILLIS;

    long number = watcher.requestExchange();
    scheduler.advanceTime(2 * DELAY_MILLIS - 1);
    assertThat(watch.status.exchangeNumber()).isLessThan(number);

    scheduler.advanceTime(DELAY_MILLIS);
    assertThat(watch.status).isEqualTo(new GroupWatcher.Status(2, true, number, requestMillis));
  }

  @Test
  void groupOpensAtItsDeadlineOrWithANewAddress() {
    TestWatch early = new TestWatch(false, 60_000);
    TestWatch late = new TestWatch(false, DAY_MILLIS);

    scheduler.advanceTime(59_999);
    assertThat(early.openDue).isFalse();
    scheduler.advanceTime(2);
    assertThat(early.openDue).isTrue();
    assertThat(late.openDue).isFalse();

    device.setAddresses(List.of(Address.parse("device:1")));
    watcher.requestExchange();
    assertThat(scheduler.runUntil(() -> late.openDue, DELAY_MILLIS)).isTrue();
  }

  @Test
  void cancelledWatchGetsNoEvent() {
    List<TestWatch> watches = addWatches(2);
    scheduler.advanceTime(1_000);

    watches.get(0).subscription.cancel();
    watches.forEach(watch -> hosts.get(0).changeGroup(watch.groupId));
    scheduler.advanceTime(1_000);

    assertThat(watches).extracting(watch -> watch.openDue).containsExactly(false, true);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, WatchServer.DIGEST_LENGTH - 1})
  void shortDigestGetsNoAnswer(int digestLength) {
    TestWatch watch = new TestWatch(false, DAY_MILLIS);
    TestHost host = hosts.get(2);
    ByteString group =
        watch.groupId.bytes().concat(host.digests.get(watch.groupId).substring(0, digestLength));
    PeerStream stream =
        machine
            .network()
            .openStream(
                host.transport.getEndpoint(), () -> WatchServer.HEADER, new BufferedListener());

    stream.sendMessage(WatchRequest.newBuilder().setAddedGroups(group).build().toByteString());
    scheduler.advanceTime(1_000);

    assertThat(host.lookupCount).isZero();
  }

  private List<TestWatch> addWatches(int count) {
    return IntStream.range(0, count).mapToObj(index -> new TestWatch(true, DAY_MILLIS)).toList();
  }

  private final class TestHost {
    final Identity identity = Identity.generate(random);
    final VirtualTransport transport;
    final Map<GroupId, ByteString> digests = new HashMap<>();
    WatchServer server;
    int lookupCount;

    TestHost(int index) {
      transport = network.attach(identity.getId(), List.of(Address.parse("host-" + index + ":1")));
      start();
    }

    void start() {
      server =
          new WatchServer(
              scheduler,
              groupId -> {
                lookupCount++;
                return digests.get(groupId);
              },
              groupId -> false);
      PeerNetwork process = transport.startProcess(identity, environment);
      process.acceptStreams((stream, opening) -> server.acceptStream(stream, opening));
    }

    void changeGroup(GroupId groupId) {
      digests.put(groupId, Bytes.generateRandom(random, WatchServer.DIGEST_LENGTH));
      server.handleDigestChange(groupId);
    }
  }

  private final class TestWatch implements GroupWatcher.Listener {
    final GroupId groupId = new GroupId(Bytes.generateRandom(random, GroupId.LENGTH));
    final Cancellable subscription;
    GroupWatcher.Status status = GroupWatcher.Status.UNCONFIRMED;
    boolean openDue;

    TestWatch(boolean hasDialableMembers, long openDelayMillis) {
      ByteString digest = Bytes.generateRandom(random, WatchServer.DIGEST_LENGTH);
      hosts.forEach(host -> host.digests.put(groupId, digest));
      DormantRecord record =
          DormantRecord.newBuilder()
              .setDigest(digest)
              .addAllHosts(
                  EndpointMessages.toMessages(
                      hosts.stream().map(host -> host.transport.getEndpoint()).toList()))
              .setHasDialableMembers(hasDialableMembers)
              .setOpenAtMillis(scheduler.getWallMillis() + openDelayMillis)
              .setMachineHash(GroupWatcher.computeMachineHash(machine))
              .build();
      subscription = watcher.watchGroup(groupId, record, this);
    }

    @Override
    public void onStatusChanged(GroupWatcher.Status newStatus) {
      status = newStatus;
    }

    @Override
    public void onOpenDue() {
      openDue = true;
    }
  }
}
