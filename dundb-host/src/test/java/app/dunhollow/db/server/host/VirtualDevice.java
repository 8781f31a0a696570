package app.dunhollow.db.server.host;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.Scheduler;
import app.dunhollow.db.core.state.ReplicatedState;
import app.dunhollow.db.core.state.SnapshotInstaller;
import app.dunhollow.db.core.state.SnapshotSource;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.core.storage.MemoryGroupStore;
import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.ReplicaListener;
import app.dunhollow.db.replication.engine.Replica;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.invitation.IssuedInvitation;
import app.dunhollow.db.replication.membership.Founding;
import app.dunhollow.db.replication.membership.MembershipEditor;
import app.dunhollow.db.transport.noise.NoiseHandshaker;
import app.dunhollow.db.transport.noise.TicketStore;
import app.dunhollow.db.transport.session.SessionNetwork;
import app.dunhollow.db.transport.virtual.VirtualTransport;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** A member of one group that records its commits as text. */
final class VirtualDevice implements ReplicatedState {
  /** Commits are commutative, so their order is unspecified. */
  final Set<String> texts = new HashSet<>();

  final GroupId groupId;
  final OffsetClock clock;
  Replica replica;
  Invitation invitation;
  VirtualTransport transport;

  /** Runs the tasks of the replica, but not of the transport, from the next {@link #start} on. */
  Scheduler scheduler;

  private final VirtualFleet fleet;
  final Identity key;
  private final GroupStore store = new MemoryGroupStore();
  private final TicketStore tickets;

  private VirtualDevice(VirtualFleet fleet, Identity key, GroupId groupId) {
    this.fleet = fleet;
    this.key = key;
    clock = new OffsetClock(fleet.scheduler);
    scheduler = fleet.scheduler;
    this.groupId = groupId;
    tickets = new TicketStore(fleet.scheduler, List.of(), () -> {});
    start();
  }

  /** Founds a group with one commit and one invitation. */
  static VirtualDevice found(VirtualFleet fleet, FleetCredential credential, String text) {
    Identity key = Identity.generate(fleet.random);
    Founding founding = Founding.create(key, List.of(), credential, fleet.random);
    VirtualDevice device = new VirtualDevice(fleet, key, founding.getGroupId());
    device.replica.found(founding, ByteString.copyFromUtf8(text));
    device.texts.add(text);
    device.createInvitation(InvitationOptions.DEFAULT);
    return device;
  }

  /** Like {@link #found}, but the fleet is chosen after {@code commitCount} further commits. */
  static VirtualDevice foundAndHostLater(VirtualFleet fleet, int commitCount) {
    VirtualDevice device = found(fleet, null, "first");
    for (int index = 0; index < commitCount; index++) {
      device.writeText(index + "x".repeat(30_000));
    }
    device.changeFleet(fleet.credential);
    device.createInvitation(InvitationOptions.DEFAULT);
    return device;
  }

  /** Replaces {@link #invitation}. */
  void createInvitation(InvitationOptions options) {
    createInvitation(options, List.of());
  }

  void createInvitation(InvitationOptions options, List<Address> inviterAddresses) {
    IssuedInvitation issued =
        IssuedInvitation.create(
            replica.getMembership(),
            key.getId(),
            inviterAddresses,
            replica.getKeyRing().getHeadKeys(),
            options,
            createEnvironment());
    invitation = issued.invitation();
    appendControl(issued.controlRecord());
  }

  /** Starts the join of a new device with this founder's invitation. */
  VirtualDevice startJoiner() {
    VirtualDevice device = new VirtualDevice(fleet, Identity.generate(fleet.random), groupId);
    device.replica.join(invitation);
    return device;
  }

  VirtualDevice awaitWritable() {
    fleet.waitUntil(() -> replica.getStatus().state() == JoinState.WRITABLE);
    return this;
  }

  void awaitReplicated() {
    fleet.waitUntil(() -> replica.getStatus().replicated());
  }

  void writeText(String text) {
    replica.appendCommit(ByteString.copyFromUtf8(text), false);
    replica.flush();
    texts.add(text);
  }

  void removeDevice(VirtualDevice device) {
    appendControl(
        new MembershipEditor(replica.getMembership(), key.getId())
            .createDeviceRemoval(device.key.getId()));
  }

  void changeFleet(FleetCredential credential) {
    appendControl(
        new MembershipEditor(replica.getMembership(), key.getId()).createFleetChange(credential));
  }

  void deleteGroup() {
    appendControl(new MembershipEditor(replica.getMembership(), key.getId()).createDeletion());
  }

  void start() {
    transport = fleet.network.attach(key.getId(), List.of());
    replica =
        Replica.forDevice(
            new Machine(key, createEnvironment(), startSessions()),
            groupId,
            store,
            this,
            new ReplicaListener() {});
    replica.open();
  }

  void stop() {
    replica.close();
    transport.killProcess();
  }

  @Override
  public void applyCommit(MachineId author, ByteString payload, boolean byAdmin) {
    texts.add(payload.toStringUtf8());
  }

  @Override
  public boolean isValidSnapshot(Iterator<ByteString> chunks, BigInteger commitCount) {
    return true;
  }

  @Override
  public SnapshotInstaller beginSnapshot(ByteString headerChunk, BigInteger commitCount) {
    return new SnapshotInstaller() {
      @Override
      public void installChunk(int chunkIndex, ByteString chunk) {
        texts.add(chunk.toStringUtf8());
      }

      @Override
      public boolean finish() {
        return true;
      }
    };
  }

  @Override
  public void clear() {
    texts.clear();
  }

  @Override
  public SnapshotSource openSnapshot() {
    List<ByteString> chunks = texts.stream().map(ByteString::copyFromUtf8).toList();
    return new SnapshotSource() {
      @Override
      public ByteString writeChunks(Consumer<ByteString> sink) {
        chunks.forEach(sink);
        return ByteString.copyFromUtf8("header");
      }

      @Override
      public Map<String, Long> computeTableDigests() {
        return Map.of();
      }

      @Override
      public void close() {}
    };
  }

  private SessionNetwork startSessions() {
    if (!fleet.usesTickets) {
      return transport.startProcess(key, fleet.environment);
    }
    NoiseHandshaker handshaker = new NoiseHandshaker(key, fleet.random);
    handshaker.useTickets(tickets);
    return transport.startProcess(handshaker, fleet.environment);
  }

  private Environment createEnvironment() {
    return new Environment(clock, fleet.random, scheduler);
  }

  private void appendControl(ByteString record) {
    replica.appendControl(record);
    replica.flush();
  }
}
