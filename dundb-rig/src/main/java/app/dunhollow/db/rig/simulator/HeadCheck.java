package app.dunhollow.db.rig.simulator;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.net.PeerNetwork;
import app.dunhollow.db.core.net.PeerStream;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.replication.HostEpoch;
import app.dunhollow.db.replication.HostPolicy;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.ReplicaListener;
import app.dunhollow.db.replication.channel.OpeningMessage;
import app.dunhollow.db.replication.engine.HeadBuilder;
import app.dunhollow.db.replication.engine.Replica;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.membership.Founding;
import app.dunhollow.db.replication.progress.PeerCursors;
import app.dunhollow.db.replication.proto.Batch;
import app.dunhollow.db.replication.proto.CursorRecord;
import app.dunhollow.db.replication.proto.HeadRecord;
import app.dunhollow.db.replication.proto.Route;
import app.dunhollow.db.replication.proto.SessionState;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.server.host.HeadObserver;
import app.dunhollow.db.server.host.HostStorage;
import app.dunhollow.db.transport.virtual.VirtualNetwork;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * Compares what a host does by its head record with what its engine does on a copy of the store.
 */
@SuppressWarnings("LiteProtoToString") // The simulator is never obfuscated.
final class HeadCheck implements HeadObserver {
  private final SimulatedHost host;
  private final Machine machine;

  /** The digest with which each group's head record was last compared. */
  private final Map<GroupId, List<Object>> comparedStates = new HashMap<>();

  HeadCheck(SimulatedHost host, Machine machine) {
    this.host = host;
    this.machine = machine;
  }

  @Override
  public void onPass(GroupId groupId, HeadRecord head) {
    GroupStore store = getReplica(groupId).getStore();
    List<Object> key = List.of(head, requireNonNull(store.get(HostStorage.DIGEST_KEY)));
    if (key.equals(comparedStates.put(groupId, key))
        || head.getOwnersHash() != HeadBuilder.computeOwnersHash(host.getHostList(), groupId)) {
      return;
    }
    ReplicaState state = new ReplicaState(machine, groupId, getReplica(groupId).copyStore(), null);
    HeadRecord expected =
        HeadBuilder.buildHead(state, createPolicy(groupId, 0), head.getDevicesNeedEngine());
    state.getReviewer().appendOwedRecords();
    Invariant.HEAD_EQUALS_ENGINE.check(
        expected != null && state.getLog().isDurable() && omitGains(expected, head).equals(head),
        () -> host + " has used the head record " + head + ", expected " + expected);
    host.world.trace.countStateIf(
        state.getLog().getEnd() > head.getLogEnd(), RareState.COMMIT_AFTER_HEAD_RECORD);
  }

  @Override
  public void onAnswer(
      GroupId groupId,
      MachineId device,
      CursorRecord cursor,
      SyncMessage opening,
      SessionState state,
      List<Batch.Builder> batches) {
    List<ByteString> entries =
        batches.stream().flatMap(batch -> batch.getEntriesList().stream()).toList();
    host.world.trace.countState(RareState.ANSWER_FROM_HEAD_RECORD);
    host.world.trace.countStateIf(
        !opening.getState().getSummary().hasCursor(), RareState.HEAD_RECORD_ANSWER_WITHOUT_CURSOR);
    host.world.trace.countStateIf(state.getHashMismatch(), RareState.HEAD_RECORD_HASH_MISMATCH);
    if (!getReplica(groupId).corruptKeys.isEmpty()) {
      return;
    }
    GroupStore store = getReplica(groupId).copyStore();
    RecordStore records = new RecordStore(store);
    records.putMessage(PeerCursors.createCursorKey(device), cursor);
    records.commit();
    List<SyncMessage> answers = askEngine(groupId, store, device, opening, 0);
    // The copy's policy knows no fleet time and no unreachable host.
    SessionState actualState =
        state.toBuilder().clearFleetMillis().setRoute(Route.getDefaultInstance()).build();
    boolean active = opening.getState().getRoute().getActive() && !state.getHashMismatch();
    // The head requests no offers.
    Invariant.HEAD_EQUALS_ENGINE.check(
        answers.size() >= (active ? 2 : 1)
            && answers.get(0).getState().toBuilder().clearPullsBacklog().build().equals(actualState)
            && answers.stream()
                .flatMap(answer -> answer.getBatch().getEntriesList().stream())
                .toList()
                .equals(entries)
            && !answers.get(answers.size() - 1).getBatch().getMore(),
        () ->
            host
                + " has answered "
                + state
                + " with "
                + entries.size()
                + " entries, expected "
                + answers);
  }

  @Override
  public void onJoin(
      GroupId groupId,
      MachineId device,
      SyncMessage request,
      long clockOffsetMillis,
      List<SyncMessage.Builder> answer) {
    host.world.trace.countState(RareState.JOIN_FROM_HEAD_RECORD);
    if (!getReplica(groupId).corruptKeys.isEmpty()) {
      return;
    }
    GroupStore store = getReplica(groupId).copyStore();
    List<Object> expected =
        listJoinParts(askEngine(groupId, store, device, request, clockOffsetMillis));
    List<Object> actual = listJoinParts(answer.stream().map(SyncMessage.Builder::build).toList());
    Invariant.HEAD_EQUALS_ENGINE.check(
        actual.equals(expected),
        () -> host + " has answered a join with " + actual + ", expected " + expected);
  }

  /** Lists what a joiner receives in order, however it is divided into batches. */
  private static List<Object> listJoinParts(List<SyncMessage> messages) {
    List<Object> parts = new ArrayList<>();
    for (SyncMessage message : messages) {
      Batch batch = message.getBatch();
      if (!message.hasBatch()) {
        parts.add(message.toBuilder().clearFeatures().clearWallMillis().build());
      } else {
        batch.getStagedEntriesList().forEach(entry -> parts.add(List.of("staged", entry)));
        parts.addAll(batch.getEntriesList());
        if (!batch.getMore()) {
          parts.add(List.of(batch.getPosition(), batch.getConfirmationRequested()));
        }
      }
    }
    return parts;
  }

  /**
   * Returns {@code expected} without what can change after {@code head} was written: the end of the
   * log, the version of the host list, and the inviter's commits that an invitation's joins had
   * lacked.
   */
  private static HeadRecord omitGains(HeadRecord expected, HeadRecord head) {
    HeadRecord.Builder earlier =
        expected.toBuilder().setLogEnd(head.getLogEnd()).setListVersion(head.getListVersion());
    int count = Math.min(head.getInvitationsCount(), expected.getInvitationsCount());
    for (int index = 0; index < count; index++) {
      if (!head.getInvitations(index).getServesJoins()) {
        earlier.setInvitations(
            index, expected.getInvitations(index).toBuilder().clearServesJoins().clearKeyShares());
      }
    }
    return earlier.build();
  }

  /** Runs an engine in a virtual world of its own, and returns its first messages to the device. */
  private List<SyncMessage> askEngine(
      GroupId groupId,
      GroupStore store,
      MachineId device,
      SyncMessage opening,
      long clockOffsetMillis) {
    VirtualScheduler scheduler = new VirtualScheduler();
    Random random = new Random(0);
    Environment environment = new Environment(machine.environment().clock(), random, scheduler);
    Identity key = machine.identity();
    PeerNetwork network =
        new VirtualNetwork(scheduler, random)
            .attach(key.getId(), List.of())
            .startProcess(key, environment);
    Replica replica =
        Replica.forHost(
            new Machine(key, environment, network).withFeatures(machine.features()),
            groupId,
            store,
            createPolicy(groupId, clockOffsetMillis),
            new ReplicaListener() {});
    RecordingStream stream = new RecordingStream(device, new ArrayList<>());
    replica.attachStream(
        stream,
        new OpeningMessage(OpeningMessage.PROTOCOL_VERSION, groupId, opening.toByteString()));
    replica.flush();
    return stream.messages();
  }

  private HostPolicy createPolicy(GroupId groupId, long clockOffsetMillis) {
    HostEpoch epoch = new HostEpoch(0);
    epoch.markCaughtUp(groupId);
    return new HostPolicy() {
      @Override
      public boolean acceptsGroup(Founding founding) {
        return true;
      }

      @Override
      public HostList getHostList() {
        return host.getHostList();
      }

      @Override
      public long getQuotaBytes(Founding founding) {
        return founding.getHosting() == null ? 0 : founding.getHosting().getQuotaBytes();
      }

      @Override
      public Long findClockOffsetMillis() {
        return clockOffsetMillis;
      }

      @Override
      public HostEpoch getEpoch() {
        return epoch;
      }

      @Override
      public boolean isSynchronized(GroupId id, List<Endpoint> otherHosts) {
        return true;
      }
    };
  }

  private HostReplica getReplica(GroupId groupId) {
    return host.getReplica(host.world.getGroup(groupId));
  }

  /** An idle stream that keeps the messages that are sent on it. */
  private record RecordingStream(MachineId getPeer, List<SyncMessage> messages)
      implements PeerStream {
    @Override
    public void sendMessage(ByteString bytes) {
      messages.add(RefusedInputException.parseInput(SyncMessage.parser(), bytes));
    }

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public boolean isWritableAtLowPriority() {
      return true;
    }

    @Override
    public boolean hasUnsentData() {
      return false;
    }

    @Override
    public long getArrivedBytes() {
      return 0;
    }

    @Override
    public long getRoundTripMillis() {
      return 0;
    }

    @Override
    public boolean isCongested() {
      return false;
    }

    @Override
    public @Nullable Object getPublicAddressKey() {
      return null;
    }

    @Override
    public void releaseBytes(int byteCount) {}

    @Override
    public void markAuthorized() {}

    @Override
    public void close() {}
  }
}
