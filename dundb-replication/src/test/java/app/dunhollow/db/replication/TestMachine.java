package app.dunhollow.db.replication;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.PeerNetwork;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.replication.engine.Replica;
import app.dunhollow.db.replication.engine.ReplicaRouter;
import app.dunhollow.db.replication.feature.FeatureSet;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.invitation.IssuedInvitation;
import app.dunhollow.db.replication.membership.Founding;
import app.dunhollow.db.replication.membership.MembershipEditor;
import app.dunhollow.db.replication.membership.Role;
import app.dunhollow.db.transport.session.SessionNetwork;
import app.dunhollow.db.transport.virtual.VirtualTransport;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** A device or host of a {@link TestGroup}. */
public final class TestMachine {
  public final Identity identity;
  public final VirtualTransport transport;
  public TestDisk disk = new TestDisk();
  public Replica replica;
  public long clockErrorMillis;

  /** What the machine announces from its next start on. */
  public FeatureSet features;

  /** The time that the replica has spent computing, which its clocks add to the virtual time. */
  public long cpuMillis;

  /** On a host: the fleet's time minus its own. */
  public long fleetOffsetMillis;

  /** On a host: it has yet to poll the clocks of the others. */
  public boolean lacksFleetTime;

  /** On a host outside the fleet of the founding record: its own host list. */
  HostList secondFleet;

  /** On a restored device: its new key, with a transport and any next key of its own. */
  public TestMachine restoredKey;

  long restoredAtMillis = Long.MIN_VALUE;

  /** Wraps the environment of the transport and the replica from the next start on. */
  public UnaryOperator<Environment> environmentDecorator = UnaryOperator.identity();

  public Consumer<ByteString> onMessage = message -> {};

  /** On a host: the devices that it asks to open the group. */
  public Set<MachineId> requestedDevices = Set.of();

  private final TestGroup group;
  private final boolean host;
  private final Map<MachineId, Long> receivedBytes = new HashMap<>();
  private SessionNetwork network;

  TestMachine(TestGroup group, Identity identity, Address address, boolean host) {
    this.group = group;
    this.identity = identity;
    this.host = host;
    features = group.features;
    transport = group.network.attach(identity.getId(), List.of(address));
  }

  public void start() {
    network = transport.startProcess(identity, environmentDecorator.apply(group.environment));
    PeerNetwork counted = new CountingNetwork(network, this::countMessage);
    Machine machine =
        new Machine(identity, environmentDecorator.apply(createEnvironment()), counted)
            .withFeatures(features);
    if (host) {
      network.followPeerModes();
      disk.createdAtMillis = Math.min(disk.createdAtMillis, machine.startedAtMillis());
      machine = machine.withDiskCreatedAt(disk.createdAtMillis);
    }
    if (restoredKey != null) {
      List<DeviceKey> keys = new ArrayList<>(List.of(new OpenKey(identity, network)));
      for (TestMachine key = restoredKey; key != null; key = key.restoredKey) {
        key.network = key.transport.startProcess(key.identity, group.environment);
        key.network.acceptStreams(new ReplicaRouter(groupId -> replica));
        keys.add(new OpenKey(key.identity, key.network));
      }
      machine = machine.withDiskCreatedAt(restoredAtMillis).withKeys(keys);
    }
    ReplicaListener listener = new ReplicaListener() {};
    replica =
        host
            ? Replica.forHost(machine, group.groupId, disk, createHostPolicy(), listener)
            : Replica.forDevice(machine, group.groupId, disk, disk, listener);
    Replica started = replica;
    counted.acceptStreams(new ReplicaRouter(groupId -> started));
    if (!host) {
      replica.open();
    }
  }

  /** Stops the machine without any message to its peers. Unflushed changes are lost. */
  public void powerOff() {
    transport.powerOff();
    network.close();
    for (TestMachine key = restoredKey; key != null && key.network != null; key = key.restoredKey) {
      key.transport.powerOff();
      key.network.close();
    }
    disk = disk.copy();
    replica.close();
  }

  /** Gives a stopped, restored device the key of a further restore, and returns that key. */
  public TestMachine addRestoredKey() {
    TestMachine latest = restoredKey;
    while (latest.restoredKey != null) {
      latest = latest.restoredKey;
    }
    latest.restoredKey = group.createMachine(Identity.generate(group.random), false);
    restoredAtMillis = group.scheduler.getWallMillis();
    return latest.restoredKey;
  }

  public void setForeground(boolean foreground) {
    network.setForeground(foreground);
  }

  /** Does what a device does after an OutOfMemoryError. */
  public void restartSync() {
    network.resetSessions();
    replica.reload();
  }

  public void restartWith(TestDisk newDisk) {
    powerOff();
    disk = newDisk;
    start();
  }

  public void writeRow(String row) {
    replica.checkWritable();
    disk.applyCommit(identity.getId(), ByteString.copyFromUtf8(row), false);
    replica.appendCommit(ByteString.copyFromUtf8(row), false);
    replica.flush();
  }

  /** Writes {@code rowCount} rows of about {@code rowBytes} bytes. */
  public void writeRows(String prefix, int rowCount, int rowBytes) {
    for (int index = 0; index < rowCount; index++) {
      writeRow(prefix + index + ".".repeat(rowBytes));
    }
  }

  public Invitation createInvitation() {
    return createInvitation(InvitationOptions.DEFAULT);
  }

  public Invitation createInvitation(InvitationOptions options) {
    IssuedInvitation issued =
        IssuedInvitation.create(
            replica.getMembership(),
            identity.getId(),
            transport.getLocalAddresses(),
            replica.getKeyRing().getHeadKeys(),
            options,
            group.environment);
    replica.appendControl(issued.controlRecord());
    replica.flush();
    return issued.invitation();
  }

  public void applyEdit(Function<MembershipEditor, ByteString> edit) {
    replica.appendControl(
        edit.apply(new MembershipEditor(replica.getMembership(), identity.getId())));
    replica.flush();
  }

  public void removeDevice(TestMachine device) {
    applyEdit(editor -> editor.createDeviceRemoval(device.identity.getId()));
  }

  public void changeRole(TestMachine device, Role role) {
    applyEdit(editor -> editor.createRoleChange(device.getStatus().memberId(), role));
  }

  /**
   * Returns why {@code forget(false)} would be refused now, or null. The device keeps the group.
   */
  public String requestForgetRefusal() {
    group.assertWithin(10_000, replica.prepareForget()::isDone);
    String refusal = replica.findForgetRefusal();
    replica.cancelForget();
    return refusal;
  }

  public ReplicaStatus getStatus() {
    return replica.getStatus();
  }

  public boolean isWritable() {
    return getStatus().state() == JoinState.WRITABLE;
  }

  private Environment createEnvironment() {
    Clock clock =
        new Clock() {
          @Override
          public long getWallMillis() {
            return group.environment.clock().getWallMillis() + clockErrorMillis + cpuMillis;
          }

          @Override
          public long getMonotonicMillis() {
            return group.environment.clock().getMonotonicMillis() + cpuMillis;
          }
        };
    return new Environment(clock, group.environment.random(), group.environment.scheduler());
  }

  private record OpenKey(Identity getIdentity, PeerNetwork getNetwork) implements DeviceKey {}

  /** Returns the size of the sync messages that this machine has received from {@code sender}. */
  public long getReceivedBytes(TestMachine sender) {
    return receivedBytes.getOrDefault(sender.identity.getId(), 0L);
  }

  private void countMessage(MachineId sender, ByteString message) {
    receivedBytes.merge(sender, (long) message.size(), Long::sum);
    group.messageBytes += message.size();
    onMessage.accept(message);
  }

  private HostPolicy createHostPolicy() {
    return new HostPolicy() {
      private final HostEpoch epoch = new HostEpoch(0);

      @Override
      public Long findClockOffsetMillis() {
        return lacksFleetTime ? null : fleetOffsetMillis;
      }

      @Override
      public boolean acceptsGroup(Founding founding) {
        return secondFleet == null;
      }

      @Override
      public HostList getHostList() {
        return secondFleet == null ? group.hostList : secondFleet;
      }

      @Override
      public FeatureSet getSharedFeatures(MachineId other) {
        return group.getFeatures(other).intersect(features);
      }

      @Override
      public long getQuotaBytes(Founding founding) {
        return group.quotaBytes;
      }

      @Override
      public Cancellable requestSessions(GroupId groupId, Set<MachineId> devices) {
        requestedDevices = devices;
        return () -> requestedDevices = Set.of();
      }

      @Override
      public HostEpoch getEpoch() {
        return epoch;
      }
    };
  }
}
