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
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryItem;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.membership.Founding;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.progress.PeerCursors;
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
        || head.getListVersion() != host.getHostList().getVersion()) {
      return;
    }
    ReplicaState state = new ReplicaState(machine, groupId, getReplica(groupId).copyStore(), null);
    if (head.getHasUnresolvedAdmission()) {
      checkAdmissions(state, head);
      return;
    }
    HeadRecord expected =
        HeadBuilder.buildHead(state, createPolicy(groupId), head.getDevicesNeedEngine());
    Invariant.HEAD_EQUALS_ENGINE.check(
        expected != null && expected.toBuilder().setLogEnd(head.getLogEnd()).build().equals(head),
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
      List<ByteString> entries) {
    host.world.trace.countState(RareState.ANSWER_FROM_HEAD_RECORD);
    if (!getReplica(groupId).corruptKeys.isEmpty()) {
      return;
    }
    GroupStore store = getReplica(groupId).copyStore();
    RecordStore records = new RecordStore(store);
    records.putMessage(PeerCursors.createCursorKey(device), cursor);
    records.commit();
    List<SyncMessage> answers = askEngine(groupId, store, device, opening);
    // The copy's policy knows no fleet time and no unreachable host.
    SessionState actualState =
        state.toBuilder().clearFleetMillis().setRoute(Route.getDefaultInstance()).build();
    Invariant.HEAD_EQUALS_ENGINE.check(
        answers.size() >= 2
            && answers.get(0).getState().equals(actualState)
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

  /** The engine would have stored the same admissions, and commits of the same devices. */
  private void checkAdmissions(ReplicaState state, HeadRecord head) {
    host.world.trace.countState(RareState.ADMISSION_AFTER_HEAD_RECORD);
    Membership membership = state.getMembership();
    List<EntryItem> controls = state.getLog().readControlItems();
    Entry admission = controls.get(controls.size() - 1).parseEntry(state.getGroupId());
    state.getReviewer().appendOwedRecords();
    Invariant.HEAD_EQUALS_ENGINE.check(
        membership.acceptsRecord(admission.getAuthor(), admission.getPayload())
            && state.getLog().isDurable()
            && head.getDevicesNeedEngine()
            && head.getWritersList().stream()
                .allMatch(writer -> membership.couldCommit(new MachineId(writer), false)),
        () -> host + " has stored an admission that its engine treats otherwise: " + head);
  }

  /** Runs an engine in a virtual world of its own, and returns its first messages to the device. */
  private List<SyncMessage> askEngine(
      GroupId groupId, GroupStore store, MachineId device, SyncMessage opening) {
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
            createPolicy(groupId),
            new ReplicaListener() {});
    RecordingStream stream = new RecordingStream(device, new ArrayList<>());
    replica.attachStream(
        stream,
        new OpeningMessage(OpeningMessage.PROTOCOL_VERSION, groupId, opening.toByteString()));
    replica.flush();
    return stream.messages();
  }

  private HostPolicy createPolicy(GroupId groupId) {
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
