package app.dunhollow.db.server.host;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.SerialExecutor;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.HostEpoch;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.feature.FeatureSet;
import app.dunhollow.db.replication.fleet.FleetHost;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.server.fleet.FleetCall;
import app.dunhollow.db.server.proto.FleetRequest;
import app.dunhollow.db.server.proto.FleetResponse;
import com.google.protobuf.ByteString;
import java.net.SocketTimeoutException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Polls the other hosts: exchanges the newest host list, and tracks which of them are reachable.
 * Confined to the host's maintenance executor, except where noted.
 */
final class FleetPeers {
  static final long POLL_INTERVAL_MILLIS = 1_000;

  private static final Logger LOG = LoggerFactory.getLogger(FleetPeers.class);

  /** Receives events on the maintenance executor. */
  interface Listener {
    /** {@code peer} has restarted or become reachable, and so may lack entries. */
    void onPeerReturned(MachineId peer);

    void onPeerLost();

    void onHostListChanged();

    void onPollAnswered(MachineId peer, FleetResponse response);
  }

  private final Machine machine;
  private final FleetPolicy policy;
  private final SerialExecutor executor;
  private final Consumer<HostList> saveHostList;
  private final Set<MachineId> polledPeers = new HashSet<>();
  private final Map<MachineId, FleetResponse> lastResponses = new HashMap<>();

  /** The peers whose first poll after a pause may have used a connection that they had closed. */
  private final Set<MachineId> retryablePeers = new HashSet<>();

  private final Set<MachineId> peersUnderLoad = new HashSet<>();

  private volatile List<MachineId> peerIds;
  private HostEpoch epoch;
  private @Nullable Listener listener;

  /** {@code saveHostList} runs before a list takes effect; an exception keeps the previous list. */
  FleetPeers(
      Machine machine,
      FleetPolicy policy,
      SerialExecutor executor,
      Consumer<HostList> saveHostList) {
    this.machine = machine;
    this.policy = policy;
    this.executor = executor;
    this.saveHostList = saveHostList;
    peerIds = selectPeers(policy.getHostList());
    epoch = policy.getEpoch();
  }

  /** Returns the other listed hosts whose latest poll has not failed. Any thread. */
  List<MachineId> listReachablePeers() {
    return listPeers().stream().filter(this::isReachable).toList();
  }

  /** Any thread. */
  boolean isSelfListed() {
    return policy.getHostList().containsHost(machine.identity().getId());
  }

  /** Any thread. */
  boolean isReachable(MachineId peer) {
    return !policy.isUnreachable(peer);
  }

  /** Returns whether the latest poll of {@code peer} in this epoch was answered. */
  boolean hasAnswered(MachineId peer) {
    return lastResponses.containsKey(peer);
  }

  /** Returns the instance in the latest poll of {@code peer}, or 0. */
  long getInstance(MachineId peer) {
    return lastResponses
        .getOrDefault(peer, FleetResponse.getDefaultInstance())
        .getStatus()
        .getInstance();
  }

  /** Calls {@code peer}, and passes its response, or null on failure, to {@code handler}. */
  void callPeer(
      MachineId peer, FleetRequest.Builder request, Consumer<@Nullable FleetResponse> handler) {
    startCall(peer, request, (response, timedOut) -> handler.accept(response));
  }

  /** Like {@link #callPeer}; {@code handler} also learns whether no connection opened in time. */
  private void startCall(
      MachineId peer,
      FleetRequest.Builder request,
      BiConsumer<@Nullable FleetResponse, Boolean> handler) {
    HostList list = policy.getHostList();
    FleetHost host = list.findHost(peer);
    if (host == null) {
      executor.execute(() -> handler.accept(null, false));
      return;
    }
    var unused =
        FleetCall.callHost(
                machine, host.endpoint(), request.setListVersion(list.getVersion()).build())
            .whenComplete(
                (response, failure) -> {
                  boolean timedOut =
                      failure != null && failure.getCause() instanceof SocketTimeoutException;
                  executor.execute(() -> handler.accept(response, timedOut));
                });
  }

  /** Must be the first task of the executor. */
  void startPolls(Listener newListener) {
    listener = newListener;
    pollPeers();
  }

  /** Starts to poll every peer that has no running poll, now and periodically. */
  private void pollPeers() {
    executor.schedule(POLL_INTERVAL_MILLIS, this::pollPeers);
    if (!epoch.equals(policy.getEpoch())) {
      epoch = policy.getEpoch();
      polledPeers.clear();
      lastResponses.clear();
      peersUnderLoad.clear();
      retryablePeers.addAll(listPeers());
    }
    listPeers().stream().filter(peer -> !polledPeers.contains(peer)).forEach(this::pollPeer);
  }

  /** Returns whether any host reported waiting devices in its latest poll. */
  boolean isAnyPeerUnderLoad() {
    return !peersUnderLoad.isEmpty();
  }

  /** Polls a listed {@code peer} that counts as unreachable, because it has just called. */
  void handleCall(MachineId peer) {
    if (!isReachable(peer) && !polledPeers.contains(peer)) {
      pollPeer(peer);
    }
  }

  /** Adopts {@code signedList} if it is a newer list of this fleet's operator. */
  void offerHostList(ByteString signedList) {
    HostList current = policy.getHostList();
    if (signedList.isEmpty() || signedList.equals(current.toByteString())) {
      return;
    }
    HostList list;
    try {
      list = HostList.parse(signedList);
    } catch (IllegalArgumentException e) {
      LOG.debug("Ignored a host list: reason={}", e.getMessage());
      return;
    }
    if (list.getOperator().equals(current.getOperator())
        && list.getVersion() > current.getVersion()) {
      try {
        saveHostList.accept(list);
      } catch (StorageException e) {
        // The caller still gets a response, with the previous version.
        LOG.warn(
            "Cannot adopt a host list: version={}, cause={}", list.getVersion(), e.getMessage());
        return;
      }
      policy.setHostList(list);
      peerIds = selectPeers(list);
      LOG.info(
          "Adopted a host list: version={}, hostCount={}, listed={}",
          list.getVersion(),
          list.getHosts().size(),
          list.findHost(machine.identity().getId()) != null);
      requireNonNull(listener).onHostListChanged();
    }
  }

  /** Returns the other listed hosts. Any thread. */
  List<MachineId> listPeers() {
    return peerIds;
  }

  private List<MachineId> selectPeers(HostList list) {
    return list.getHosts().stream()
        .map(host -> host.endpoint().id())
        .filter(id -> !id.equals(machine.identity().getId()))
        .toList();
  }

  /** Each poll follows the last at once, so the link's heartbeats detect a silent peer. */
  private void pollPeer(MachineId peer) {
    polledPeers.add(peer);
    FleetResponse last = lastResponses.get(peer);
    FleetRequest.Builder request = FleetRequest.newBuilder().setLongPoll(last != null);
    HostList list = policy.getHostList();
    if (last != null && last.getListVersion() < list.getVersion()) {
      request.setHostList(list.toByteString());
    }
    HostEpoch pollEpoch = epoch;
    startCall(
        peer,
        request,
        (response, timedOut) -> {
          // A poll that spans a pause says nothing about the present. The next round replaces it.
          if (pollEpoch.equals(policy.getEpoch())) {
            handlePollResponse(peer, response, timedOut);
          }
        });
  }

  private void handlePollResponse(
      MachineId peer, @Nullable FleetResponse response, boolean timedOut) {
    if (retryablePeers.remove(peer) && response == null && !timedOut) {
      pollPeer(peer);
      return;
    }
    // A storm of devices can fill the sockets of both hosts. Counting the peer as lost adds to it.
    if (response == null && policy.hasManyGroups() && peersUnderLoad.remove(peer)) {
      pollPeer(peer);
      return;
    }
    if (response != null && response.getStatus().getUnderLoad()) {
      peersUnderLoad.add(peer);
    } else {
      peersUnderLoad.remove(peer);
    }
    policy.recordHostsUnderLoad(peersUnderLoad.size());
    if (response == null) {
      polledPeers.remove(peer);
      lastResponses.remove(peer);
      if (isReachable(peer)) {
        LOG.warn("A host is unreachable: peer={}", peer);
        policy.markUnreachable(peer);
        requireNonNull(listener).onPeerLost();
      }
      return;
    }
    if (response.hasWallMillis() && policy.getHostList().containsHost(peer)) {
      policy.getFleetClock().recordTime(peer, response.getWallMillis());
    }
    policy.recordFeatures(peer, new FeatureSet(response.getStatus().getFeatures()));
    requireNonNull(listener).onPollAnswered(peer, response);
    FleetResponse last = lastResponses.put(peer, response);
    pollPeer(peer);
    if (last == null
        || last.getStatus().getInstance() != response.getStatus().getInstance()
        || last.getListVersion() != response.getListVersion()) {
      LOG.info("A host is reachable: peer={}, listVersion={}", peer, response.getListVersion());
      policy.markReachable(peer);
      requireNonNull(listener).onPeerReturned(peer);
    }
    offerHostList(response.getHostList());
  }
}
