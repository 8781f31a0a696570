package app.dunhollow.db.rig.groupbench;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.storage.MemoryGroupStore;
import app.dunhollow.db.replication.HostPolicy;
import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.ReplicaListener;
import app.dunhollow.db.replication.channel.CommitSlots;
import app.dunhollow.db.replication.engine.Replica;
import app.dunhollow.db.replication.engine.ReplicaRouter;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.proto.SignedEntry;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.rig.groupbench.TrafficLedger.Purpose;
import app.dunhollow.db.transport.session.SessionNetwork;
import app.dunhollow.db.transport.virtual.PlaintextHandshaker;
import app.dunhollow.db.transport.virtual.VirtualTransport;
import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** A device or host that runs the production replication and transport on a store in memory. */
final class VirtualMachine {
  final Identity identity;
  final VirtualTransport transport;
  final CommitSet commits;
  private final TrafficLedger ledger;
  private final ToIntFunction<ByteString> getEntryIndex;
  private final BitSet receivedEntries = new BitSet();
  private @Nullable SessionNetwork sessions;
  private @Nullable Replica replica;

  /** {@code getEntryIndex} numbers the serialized entries of the group consecutively. */
  VirtualMachine(
      Identity identity,
      VirtualTransport transport,
      TrafficLedger ledger,
      ToIntFunction<ByteString> getEntryIndex,
      CommitSet commits) {
    this.identity = identity;
    this.transport = transport;
    this.ledger = ledger;
    this.getEntryIndex = getEntryIndex;
    this.commits = commits;
  }

  /** Starts a host if {@code hostPolicy} is not null, else a device. */
  void start(GroupId groupId, Environment environment, @Nullable HostPolicy hostPolicy) {
    PlaintextHandshaker handshaker =
        new PlaintextHandshaker(identity.getId(), environment.random());
    sessions = transport.startProcess(new CountingHandshaker(handshaker, ledger), environment);
    ObservedNetwork network =
        new ObservedNetwork(
            sessions,
            () -> {
              CommitSlots slots = new CommitSlots(groupId);
              return message -> countMessage(message, slots);
            });
    Machine machine = new Machine(identity, environment, network);
    ReplicaListener listener = new ReplicaListener() {};
    if (hostPolicy == null) {
      replica = Replica.forDevice(machine, groupId, new MemoryGroupStore(), commits, listener);
      replica.open();
    } else {
      sessions.followPeerModes();
      Machine host = machine.withDiskCreatedAt(machine.startedAtMillis());
      replica = Replica.forHost(host, groupId, new MemoryGroupStore(), hostPolicy, listener);
    }
    network.acceptStreams(new ReplicaRouter(id -> getReplica()));
  }

  Replica getReplica() {
    return requireNonNull(replica);
  }

  boolean isWritable() {
    return getReplica().getStatus().state() == JoinState.WRITABLE;
  }

  void powerOff() {
    transport.powerOff();
    requireNonNull(sessions).close();
    getReplica().close();
  }

  void writeCommit(int number) {
    writePayload(CommitSet.createPayload(number));
  }

  void writePayload(ByteString payload) {
    getReplica().checkWritable();
    commits.applyCommit(identity.getId(), payload, false);
    getReplica().appendCommit(payload, false);
    getReplica().flush();
  }

  private void countMessage(ByteString bytes, CommitSlots slots) {
    SyncMessage message = RefusedInputException.parseInput(SyncMessage.parser(), bytes);
    long entryBytes = 0;
    for (ByteString received : message.getBatch().getEntriesList()) {
      ByteString entry = slots.restoreEntry(received);
      int index = getEntryIndex.applyAsInt(entry);
      boolean duplicate = receivedEntries.get(index) || isOwnEntry(entry);
      ledger.addMessageBytes(duplicate ? Purpose.DUPLICATE : Purpose.USEFUL, received.size());
      receivedEntries.set(index);
      entryBytes += received.size();
    }
    long frontierBytes =
        message.getState().getSerializedSize()
            - message.getState().getRoute().getSerializedSize()
            + message.getRangeOffer().getSerializedSize()
            + message.getRangeRequest().getSerializedSize()
            + message.getBatch().getAssumedList().stream()
                .mapToLong(tip -> tip.getSerializedSize())
                .sum();
    ledger.addMessageBytes(Purpose.FRONTIER, frontierBytes);
    long objectBytes = message.getObjectReply().getContent().size();
    ledger.addMessageBytes(Purpose.OBJECT, objectBytes);
    ledger.addMessageBytes(Purpose.STATUS, bytes.size() - entryBytes - frontierBytes - objectBytes);
  }

  private boolean isOwnEntry(ByteString entry) {
    return RefusedInputException.parseInput(SignedEntry.parser(), entry)
        .getAuthor()
        .equals(identity.getId().bytes());
  }
}
