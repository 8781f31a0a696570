package app.dunhollow.db.rig.simulator;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.net.LocalPort;
import app.dunhollow.db.core.net.PeerNetwork;
import app.dunhollow.db.core.net.PeerStream;
import app.dunhollow.db.core.net.RelayDirectory;
import app.dunhollow.db.core.net.StreamListener;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.runtime.Scheduler;
import app.dunhollow.db.replication.channel.CommitSlots;
import app.dunhollow.db.replication.channel.OpeningMessage;
import app.dunhollow.db.replication.engine.ReplicaRouter;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.proto.Batch;
import app.dunhollow.db.replication.proto.SessionState;
import app.dunhollow.db.replication.proto.SyncMessage;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Counts and prints the events of the sync streams of one machine. It changes nothing. */
record TracingNetwork(PeerNetwork network, SimulatedMachine machine) implements PeerNetwork {
  @Override
  public void acceptStreams(StreamAcceptor acceptor) {
    network.acceptStreams(
        (stream, opening) -> {
          if (!ReplicaRouter.isGroupStream(opening)) {
            return acceptor.acceptStream(stream, opening);
          }
          String prefix = formatPrefix(opening, " <a- ", stream.getPeer());
          recordMessage(
              prefix + " opening",
              stream.getPeer(),
              OpeningMessage.parse(opening).message(),
              new GroupSlots(getGroup(opening)));
          return traceListener(
              prefix, getGroup(opening), stream.getPeer(), acceptor.acceptStream(stream, opening));
        });
  }

  @Override
  public PeerStream openStream(
      Endpoint peer, DialPriority priority, Supplier<ByteString> opening, StreamListener listener) {
    ByteString firstOpening = opening.get();
    if (!ReplicaRouter.isGroupStream(firstOpening)) {
      return network.openStream(peer, priority, opening, listener);
    }
    String prefix = formatPrefix(firstOpening, " <d- ", peer.id());
    printLine(prefix, "dialing " + priority);
    return network.openStream(
        peer,
        priority,
        opening,
        traceListener(prefix, getGroup(firstOpening), peer.id(), listener));
  }

  @Override
  public void declareHost(MachineId host) {
    network.declareHost(host);
  }

  @Override
  public List<Address> getLocalAddresses() {
    return network.getLocalAddresses();
  }

  @Override
  public long estimateUplinkBytesPerSecond() {
    return network.estimateUplinkBytesPerSecond();
  }

  @Override
  public Scheduler getScheduler() {
    return network.getScheduler();
  }

  @Override
  public RelayDirectory getRelayDirectory() {
    return network.getRelayDirectory();
  }

  @Override
  public Cancellable registerAtRelay(Address relay) {
    return network.registerAtRelay(relay);
  }

  @Override
  public @Nullable LocalPort openLocalPort() {
    return network.openLocalPort();
  }

  private StreamListener traceListener(
      String prefix, SimulatedGroup group, MachineId peer, StreamListener listener) {
    return new StreamListener() {
      private final GroupSlots slots = new GroupSlots(group);
      private boolean hasReceived;

      @Override
      public void onConnected() {
        printLine(prefix, "connected");
        listener.onConnected();
      }

      @Override
      public void onConfirmed() {
        printLine(prefix, "confirmed");
        listener.onConfirmed();
      }

      @Override
      public void onDialFailed(String reason) {
        printLine(prefix, "dial failed");
        listener.onDialFailed(reason);
      }

      @Override
      public void onMessage(ByteString message) {
        hasReceived = true;
        recordMessage(prefix, peer, message, slots);
        listener.onMessage(message);
      }

      @Override
      public void onStallChanged(boolean stalled) {
        printLine(prefix, "stalled=" + stalled);
        listener.onStallChanged(stalled);
      }

      @Override
      public void onSuspicionChanged(boolean suspected) {
        printLine(prefix, "suspected=" + suspected);
        listener.onSuspicionChanged(suspected);
      }

      @Override
      public void onWritable() {
        listener.onWritable();
      }

      @Override
      public void onClose(String reason) {
        printLine(prefix, "closed: " + reason);
        if (!reason.equals(CLOSED_BY_PEER) && hasReceived) {
          machine.world.trace.countState(RareState.SESSION_INTERRUPTED);
        }
        listener.onClose(reason);
      }
    };
  }

  private String formatPrefix(ByteString opening, String arrow, MachineId peer) {
    return machine + getGroup(opening).nameSuffix + arrow + formatId(peer.bytes());
  }

  private SimulatedGroup getGroup(ByteString opening) {
    return machine.world.getGroup(OpeningMessage.parse(opening).groupId());
  }

  /** What restores the shortened entries of one stream. */
  private record GroupSlots(SimulatedGroup group, CommitSlots slots) {
    GroupSlots(SimulatedGroup group) {
      this(group, new CommitSlots(group.getId()));
    }
  }

  private void recordMessage(
      String prefix, MachineId sender, ByteString message, GroupSlots slots) {
    machine.recordSyncMessage(sender, message.size());
    if (machine.world.trace.isPrinting()) {
      printLine(prefix, describeMessage(message, slots) + " bytes=" + message.size());
    }
  }

  private String describeMessage(ByteString bytes, GroupSlots slots) {
    SyncMessage message = RefusedInputException.parseInput(SyncMessage.parser(), bytes);
    return message.getKindCase()
        + switch (message.getKindCase()) {
          case STATE -> describeState(message.getState());
          case BATCH ->
              describeWrites(message.getBatch().getEntriesList(), slots)
                  + describeBatch(message.getBatch());
          case COMMIT_OFFER -> describeWrites(List.of(message.getCommitOffer().getEntry()), slots);
          case RANGE_OFFER -> formatCount("position", message.getRangeOffer().getPosition());
          case RANGE_REQUEST ->
              formatCount("position", message.getRangeRequest().getPosition())
                  + formatCount("expected", message.getRangeRequest().getExpectedPrefixesCount());
          case REFUSAL -> " " + message.getRefusal().getMessage();
          default -> "";
        };
  }

  private String describeState(SessionState state) {
    return " upstream="
        + formatId(state.getRoute().getUpstream())
        + formatFlag("needed", state.getRoute().getNeeded())
        + formatFlag("active", state.getRoute().getActive())
        + formatCount("unreachable", state.getRoute().getUnreachableHostsCount())
        + formatFlag("cursor", state.getSummary().hasCursor())
        + formatFlag("complete", state.getSummary().getComplete())
        + formatFlag("hash", state.getSummary().hasFrontierHash())
        + formatFlag("mismatch", state.getHashMismatch())
        + formatFlag("pulls", state.getPullsBacklog())
        + formatFlag("restart", state.getSummary().getRestart())
        + formatCount("tips", state.getSummary().getTipsCount())
        + formatCount("unproved", state.getSummary().getUnprovedCount());
  }

  private String describeWrites(List<ByteString> entries, GroupSlots slots) {
    List<Integer> numbers = new ArrayList<>();
    SimulatedGroup group = slots.group();
    for (ByteString received : entries) {
      ByteString entry = slots.slots().restoreEntry(received);
      group
          .ledger
          .findWrite(Entry.parse(group.getId(), entry).getId().hash())
          .ifPresent(write -> numbers.add(write.number()));
    }
    return formatFlag("writes=" + numbers, !numbers.isEmpty());
  }

  private static String describeBatch(Batch batch) {
    return formatCount("entries", batch.getEntriesCount())
        + formatCount("staged", batch.getStagedEntriesCount())
        + formatCount("assumed", batch.getAssumedCount())
        + formatCount("position", batch.getPosition().getPosition())
        + formatCount("stored", batch.getStoredPosition())
        + formatCount("replicated", batch.getReplicatedPosition())
        + formatFlag("confirm", batch.getConfirmationRequested())
        + formatFlag("more", batch.getMore());
  }

  private static String formatFlag(String name, boolean value) {
    return value ? " " + name : "";
  }

  private static String formatCount(String name, long value) {
    return formatFlag(name + "=" + value, value != 0);
  }

  private String formatId(ByteString id) {
    return String.join(
        "|",
        machine.world.getMachines().stream()
            .filter(other -> other.getId().bytes().equals(id))
            .map(SimulatedMachine::toString)
            .toList());
  }

  private void printLine(String prefix, String event) {
    machine.world.trace.printLine("    " + prefix + ": " + event);
  }
}
