package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.SerialExecutor;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.ReplicaRouter;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.link.PeerStream;
import app.dunhollow.db.replication.link.StreamListener;
import app.dunhollow.db.replication.sync.Channel;
import app.dunhollow.db.server.fleet.FleetCall;
import app.dunhollow.db.server.proto.FleetRequest;
import app.dunhollow.db.server.proto.FleetResponse;
import app.dunhollow.db.server.proto.HostStatus;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Everything that a host does, on an injected network, storage and scheduler: it serves its groups,
 * follows the host list, repairs and scrubs. The background work shares one serial executor, the
 * maintenance executor. Thread-safe.
 */
public final class HostService implements MeterBinder {
  private final FleetPolicy policy;
  private final HostStorage storage;
  private final SerialExecutor executor;
  private final HostedGroups groups;
  private final LoadShedder shedder;
  private final FleetPeers peers;
  private final RepairQueue repairQueue;
  private final SummaryPublisher publisher;
  private final Scrubber scrubber;
  private final long instance;

  /** The hosts whose summaries have all arrived since the start or the latest host list. */
  private final Set<MachineId> comparedPeers = ConcurrentHashMap.newKeySet();

  /**
   * Starts to accept the streams of {@code machine}.
   *
   * @param saveHostList stores a newer list durably
   */
  public HostService(
      Machine machine, HostList hostList, HostStorage storage, Consumer<HostList> saveHostList) {
    MachineId self = machine.identity().getId();
    this.storage = storage;
    instance = machine.environment().random().nextLong();
    policy = new FleetPolicy(hostList);
    executor = new SerialExecutor(machine.environment().scheduler());
    groups = new HostedGroups(machine, policy, storage::getStore);
    shedder = new LoadShedder(machine.environment(), groups);
    peers = new FleetPeers(machine, policy, executor, new PeerListener(saveHostList));
    MaintenanceContext context =
        new MaintenanceContext(
            self, policy, storage, groups, peers, executor, shedder::isUnderLoad);
    repairQueue = new RepairQueue(context);
    publisher = new SummaryPublisher(context, repairQueue);
    scrubber = new Scrubber(context);
    groups.setListener(new GroupListener());
    machine.network().acceptStreams(this::acceptStream);
    executor.execute(peers::pollPeers);
    executor.execute(publisher::scanPeriodically);
    executor.execute(scrubber::schedulePasses);
  }

  /**
   * Returns how many groups are still to be fetched, handed over or rebuilt; at least 1 until every
   * reachable host has sent its summaries.
   */
  public int getPendingRepairCount() {
    boolean compared =
        !peers.isSelfListed() || comparedPeers.containsAll(peers.listReachablePeers());
    return Math.max(
        compared ? 0 : 1, repairQueue.getPendingGroupCount() + scrubber.getCorruptGroupCount());
  }

  /** Returns whether this host is in the host list and is not shedding load. */
  public boolean isReady() {
    return peers.isSelfListed() && !shedder.isShedding();
  }

  /** See {@link HostedGroups#closeReplicas}. */
  public CompletableFuture<Void> closeReplicas() {
    return groups.closeReplicas();
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    addGauge(registry, "stored.groups", "Groups on disk", storage::getGroupCount);
    addGauge(registry, "loaded.groups", "Groups in memory", groups::getLoadedGroupCount);
    addGauge(
        registry,
        "groups.pending.repair",
        "Groups to fetch, hand over or rebuild",
        this::getPendingRepairCount);
    addGauge(
        registry,
        "groups.under.replicated",
        "Stored groups with an unreachable owner",
        publisher::countUnderReplicatedGroups);
    addGauge(
        registry, "groups.corrupt", "Groups with a corrupt record", scrubber::getCorruptGroupCount);
    addGauge(
        registry,
        "host.list.version",
        "Version of the host list in use",
        () -> policy.getHostList().getVersion());
    shedder.bindTo(registry);
  }

  private static void addGauge(
      MeterRegistry registry, String name, String description, Supplier<Number> value) {
    Gauge.builder("dundb." + name, value).description(description).register(registry);
  }

  private StreamListener acceptStream(PeerStream stream, ByteString openingMessage) {
    boolean fromHost = policy.getHostList().findHost(stream.getPeer()) != null;
    if (fromHost) {
      stream.markAuthorized();
    }
    if (ReplicaRouter.isGroupStream(openingMessage)) {
      // A stream from a host continues work that the fleet has already accepted.
      return (fromHost ? groups : shedder).acceptStream(stream, openingMessage);
    }
    FleetRequest request = FleetCall.parseRequest(openingMessage);
    if (request == null) {
      stream.close();
    } else if (request.getLongPoll()) {
      executor.schedule(FleetPeers.POLL_INTERVAL_MILLIS, () -> serveCall(stream, request));
    } else {
      executor.execute(() -> serveCall(stream, request));
    }
    return Channel.createUnattached(Runnable::run);
  }

  private void serveCall(PeerStream stream, FleetRequest request) {
    try {
      peers.offerHostList(request.getHostList());
      dispatchRequest(stream, request);
    } catch (RuntimeException e) {
      stream.close();
      throw e;
    }
  }

  private void dispatchRequest(PeerStream stream, FleetRequest request) {
    MachineId caller = stream.getPeer();
    FleetResponse.Builder response = createResponse(caller, request);
    Runnable sendResponse =
        () -> {
          stream.sendMessage(response.build().toByteString());
          stream.close();
        };
    HostList list = policy.getHostList();
    // The repair queue would discard the summaries of a caller that still counts as unreachable.
    boolean permitted =
        list.findHost(caller) != null
            && peers.isReachable(caller)
            && request.getListVersion() == list.getVersion();
    switch (permitted ? request.getKindCase() : FleetRequest.KindCase.KIND_NOT_SET) {
      case SUMMARIES -> {
        repairQueue.compareSummaries(caller, request.getSummaries());
        if (request.getSummaries().getLast()) {
          comparedPeers.add(caller);
        }
        response.setDone(true);
        sendResponse.run();
      }
      case SYNC_GROUP_ID -> {
        var unused =
            syncGroupTo(caller, new GroupId(request.getSyncGroupId()))
                .whenComplete(
                    (done, failure) -> {
                      response.setDone(failure == null && done);
                      sendResponse.run();
                    });
      }
      case DIGEST_GROUP_ID ->
          scrubber.findVerifiedDigest(
              new GroupId(request.getDigestGroupId()),
              digest -> {
                if (digest != null) {
                  response.setDigest(digest);
                }
                response.setDone(true);
                sendResponse.run();
              });
      case KIND_NOT_SET -> sendResponse.run();
    }
  }

  /** Returns false if {@code caller} should ask again. */
  private CompletableFuture<Boolean> syncGroupTo(MachineId caller, GroupId groupId) {
    if (storage.findDigest(groupId) == null) {
      return CompletableFuture.completedFuture(true);
    }
    // The caller is not among the hosts of a group that an admin has moved to another fleet.
    return groups
        .syncGroup(groupId, List.of())
        .thenApply(
            result ->
                result.confirmedHosts().contains(caller)
                    || (!result.hosts().isEmpty() && !result.hosts().contains(caller)));
  }

  private FleetResponse.Builder createResponse(MachineId caller, FleetRequest request) {
    HostList list = policy.getHostList();
    FleetResponse.Builder response = FleetResponse.newBuilder().setListVersion(list.getVersion());
    if (request.getListVersion() < list.getVersion()) {
      response.setHostList(list.toByteString());
    }
    if (caller.equals(list.getOperator()) || list.findHost(caller) != null) {
      response.setStatus(
          HostStatus.newBuilder()
              .setInstance(instance)
              .setStoredGroupCount(storage.getGroupCount())
              .setPendingRepairCount(getPendingRepairCount()));
    }
    return response;
  }

  private final class PeerListener implements FleetPeers.Listener {
    private final Consumer<HostList> saveHostList;

    PeerListener(Consumer<HostList> saveHostList) {
      this.saveHostList = saveHostList;
    }

    @Override
    public void onPeerReturned(MachineId peer) {
      groups.refreshPolicy();
      publisher.requestScan(List.of(peer));
    }

    @Override
    public void onPeerLost() {
      groups.refreshPolicy();
      // Updates the count of under-replicated groups.
      publisher.requestScan(List.of());
    }

    @Override
    public void saveHostList(HostList list) {
      saveHostList.accept(list);
    }

    @Override
    public void onHostListChanged() {
      comparedPeers.clear();
      groups.refreshPolicy();
      publisher.requestScan(peers.listReachablePeers());
    }
  }

  private final class GroupListener implements HostedGroups.Listener {
    @Override
    public void onStoreFailed(GroupId groupId) {
      executor.execute(() -> scrubber.scrubGroup(groupId));
    }

    @Override
    public void onNotOwned(GroupId groupId) {
      executor.execute(() -> repairQueue.addHandover(groupId));
    }
  }
}
