package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.net.VirtualNetwork;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.core.state.ReplicatedState;
import app.dunhollow.db.core.state.SnapshotInstaller;
import app.dunhollow.db.core.state.SnapshotSource;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.core.storage.MemoryGroupStore;
import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.Replica;
import app.dunhollow.db.replication.ReplicaListener;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.fleet.FleetHost;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.invitation.IssuedInvitation;
import app.dunhollow.db.replication.link.MultiplexedNetwork;
import app.dunhollow.db.replication.membership.Founding;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HostedGroupsTest {
  private static final long TIMEOUT_MILLIS = 60_000;

  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final Random random = new Random(1);
  private final Environment environment = new Environment(scheduler, random, scheduler);
  private final VirtualNetwork network = new VirtualNetwork(scheduler, random);
  private final Identity operator = Identity.generate(random);
  private final Map<GroupId, GroupStore> stores = new HashMap<>();
  private HostList hostList;
  private HostedGroups host;
  private int machineCount;

  @BeforeEach
  void startHost() {
    Machine machine = createMachine();
    Endpoint endpoint =
        new Endpoint(machine.identity().getId(), machine.network().getLocalAddresses());
    hostList = HostList.create(operator, 1, List.of(new FleetHost("host-0", endpoint)), List.of());
    host =
        new HostedGroups(
            machine,
            hostList,
            groupId -> stores.computeIfAbsent(groupId, id -> new MemoryGroupStore()));
  }

  @Test
  void idleGroupsAreUnloadedAndAJoinLoadsOnlyItsOwn() {
    Replica first = foundGroup(operator, "first");
    Replica second = foundGroup(operator, "second");
    IssuedInvitation issued =
        IssuedInvitation.create(
            second.getMembership(),
            second.getMembership().getFounding().getFounder(),
            List.of(),
            second.getKeyRing().getHeadKeys(),
            InvitationOptions.DEFAULT,
            environment);
    second.appendControl(issued.controlRecord());
    second.flush();
    waitUntil(() -> first.getStatus().replicated() && second.getStatus().replicated());
    scheduler.advanceTime(2 * HostedGroups.IDLE_TIMEOUT_MILLIS);
    assertThat(host.getLoadedGroupCount()).isEqualTo(2);
    first.close();
    second.close();
    waitUntil(() -> host.getLoadedGroupCount() == 0);

    PayloadList payloads = new PayloadList();
    Replica joiner = createDevice(createMachine(), issued.invitation().getGroupId(), payloads);
    joiner.join(issued.invitation());
    waitUntil(() -> joiner.getStatus().state() == JoinState.WRITABLE);

    assertThat(payloads.texts).containsExactly("second");
    assertThat(host.getLoadedGroupCount()).isOne();
  }

  @Test
  void groupOfAnotherOperatorIsNeitherStoredNorCached() {
    Replica stranger = foundGroup(Identity.generate(random), "stranger");
    scheduler.advanceTime(TIMEOUT_MILLIS);
    assertThat(stranger.getStatus().replicated()).isFalse();
    stranger.close();
    scheduler.advanceTime(HostedGroups.IDLE_TIMEOUT_MILLIS / 10);

    List<ByteString> storedKeys = new ArrayList<>();
    assertThat(stores).hasSize(1);
    stores
        .values()
        .forEach(
            store ->
                store.scan(
                    ByteString.EMPTY,
                    Bytes.wrap(new byte[] {-1}),
                    (key, value) -> storedKeys.add(key)));
    assertThat(storedKeys).isEmpty();
    assertThat(host.getLoadedGroupCount()).isZero();
  }

  private Replica foundGroup(Identity authorizer, String payload) {
    Machine machine = createMachine();
    FleetCredential credential =
        FleetCredential.create(
            authorizer,
            HostList.create(authorizer, 1, hostList.getHosts(), List.of()),
            FleetCredential.DEFAULT_QUOTA_BYTES,
            random);
    Founding founding = Founding.create(machine.identity(), List.of(), credential, random);
    Replica founder = createDevice(machine, founding.getGroupId(), new PayloadList());
    founder.found(founding, ByteString.copyFromUtf8(payload));
    return founder;
  }

  private static Replica createDevice(Machine machine, GroupId groupId, PayloadList payloads) {
    return Replica.forDevice(
        machine, groupId, new MemoryGroupStore(), payloads, new ReplicaListener() {});
  }

  private Machine createMachine() {
    Identity identity = Identity.generate(random);
    Address address = Address.parse("machine-" + machineCount++ + ":1");
    return new Machine(
        identity,
        environment,
        new MultiplexedNetwork(network.attach(identity.getId(), List.of(address)), environment));
  }

  private void waitUntil(BooleanSupplier condition) {
    assertThat(scheduler.runUntil(condition, TIMEOUT_MILLIS)).isTrue();
  }

  /** Records the received commits. Its groups are too small to get a snapshot. */
  private static final class PayloadList implements ReplicatedState {
    private final List<String> texts = new ArrayList<>();

    @Override
    public void applyCommit(MachineId author, ByteString payload, boolean byAdmin) {
      texts.add(payload.toStringUtf8());
    }

    @Override
    public SnapshotInstaller beginSnapshot(ByteString headerChunk) {
      throw new AssertionError("Unexpected snapshot");
    }

    @Override
    public void clear() {
      texts.clear();
    }

    @Override
    public SnapshotSource openSnapshot() {
      throw new AssertionError("Unexpected snapshot request");
    }
  }
}
