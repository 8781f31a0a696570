package app.dunhollow.db.server.host;

import app.dunhollow.db.core.attachment.AttachmentDisk;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.PeerStream;
import app.dunhollow.db.core.net.StreamListener;
import app.dunhollow.db.core.runtime.Scheduler;
import app.dunhollow.db.core.runtime.SerialExecutor;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.attachment.AttachmentChannel;
import app.dunhollow.db.replication.engine.ReplicaRouter;
import app.dunhollow.db.replication.feature.Feature;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.push.PushCall;
import app.dunhollow.db.replication.watch.WatchServer;
import app.dunhollow.db.server.attachment.AttachmentService;
import app.dunhollow.db.server.attachment.ObjectBucket;
import app.dunhollow.db.server.push.PushReceiver;
import app.dunhollow.db.server.push.PushService;
import app.dunhollow.db.transport.session.HandshakeAdmission;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a host does, on an injected network, storage and scheduler: it serves its groups,
 * follows the host list, repairs and scrubs. Thread-safe.
 */
public final class HostService implements MeterBinder {
  private final FleetPolicy policy;

  private final HostedGroups groups;

  private final CatchUpGate catchUpGate;
  private final AdmissionController admission;
  private final DeviceRequests requests;
  private final FleetPeers peers;
  private final Maintenance maintenance;
  private final FleetCallServer callServer;
  private final WatchServer watchServer;
  private final PushService push;
  private final boolean servesWatches;
  private final ReleaseMeters releases = new ReleaseMeters();
  private final Scheduler scheduler;
  private final boolean receivesAppends;

  /**
   * Starts to accept the streams of {@code machine}.
   *
   * @param saveHostList stores a newer list durably
   */
  public HostService(
      Machine machine,
      HostList hostList,
      HostStorage storage,
      LoadSignals signals,
      Consumer<HostList> saveHostList) {
    this(machine, hostList, storage, machine.environment().scheduler(), signals, saveHostList);
  }

  /** {@code writer} runs the {@link GroupCommitter}. */
  HostService(
      Machine machine,
      HostList hostList,
      HostStorage storage,
      Scheduler writer,
      LoadSignals signals,
      Consumer<HostList> saveHostList) {
    MachineId self = machine.identity().getId();

    policy = new FleetPolicy(hostList, machine.environment(), machine.features());
    policy.setStorage(storage);
    policy.startPauseDetection();
    scheduler = machine.environment().scheduler();
    receivesAppends = machine.features().contains(Feature.REPLICATION_STREAM);
    SerialExecutor executor = new SerialExecutor(machine.environment().scheduler());
    groups =
        new HostedGroups(
            machine,
            policy,
            storage::getStore,
            new GroupCommitter(
                storage, writer, machine.environment().clock(), signals.cpuUtilization()),
            new UsageIndex(machine, policy, storage));
    admission = new AdmissionController(machine.environment(), signals, policy);
    requests =
        new DeviceRequests(
            machine.environment().clock(), admission, groups, policy::isAwaitingRepair);

    peers = new FleetPeers(machine, policy, executor, saveHostList);
    maintenance =
        new Maintenance(
            machine,
            new MaintenanceContext(
                self,
                machine.environment().clock(),
                policy,
                storage,
                groups,
                peers,
                executor,
                requests::isUnderLoad),
            signals.coreCount());
    catchUpGate = new CatchUpGate(maintenance, requests::acceptGroupStream);
    callServer = new FleetCallServer(maintenance);
    servesWatches = machine.features().contains(Feature.GROUP_WATCH);
    watchServer =
        new WatchServer(
            machine.environment().scheduler(),
            groupId ->
                policy.getHostList().selectHostIds(groupId).contains(self)
                        && policy.hasCaughtUp(groupId, self)
                        && policy.getOrders().findRefusal(groupId) == null
                    ? storage.findDigest(groupId)
                    : null,
            catchUpGate::awaitsComparison);
    policy.setWatchServer(watchServer);
    push = new PushService(machine, policy, new HostedSubscriptions(storage, groups, policy));
    policy.setEntryListener(push::recordEntries);
    policy.setSuspicionListener(push::recordSuspicion);
    maintenance.startTasks(watchServer::handleDigestChange);
    machine.network().acceptStreams(this::acceptStream);
  }

  /**
   * Returns how many groups are still to be fetched, handed over or rebuilt; at least 1 until this
   * host and every other listed host have exchanged their summaries, and while writes fail.
   */
  public int getPendingRepairCount() {
    return maintenance.getPendingRepairCount();
  }

  /** Returns whether this host is in the host list, can write, and is not shedding load. */
  public boolean isReady() {
    return peers.isSelfListed()
        && !maintenance.context.storage().hasRecentWriteFailure()
        && !admission.isShedding();
  }

  /** Returns what the network of this host must ask before each key agreement. */
  public HandshakeAdmission getHandshakeAdmission() {
    return admission;
  }

  /** See {@link PushService#setReceiver}. */
  public void setPushReceiver(PushReceiver receiver) {
    push.setReceiver(receiver);
  }

  /** Starts the background work that keeps the usage of groups on disk, and totals it. */
  void startUsageScans() {
    maintenance.usageScanner.startTasks();
  }

  /** Lets a drained host prove by {@code list} that it may fetch orders and hand groups over. */
  void setLastListed(HostList list) {
    maintenance.context.executor().execute(() -> maintenance.orders.recordHostList(list));
  }

  /** Starts to store attachments on {@code disk}, and with a {@code bucket} to move them there. */
  public void startAttachments(
      Machine machine,
      AttachmentDisk disk,
      @Nullable ObjectBucket bucket,
      Scheduler blockingScheduler) {
    AttachmentService service =
        new AttachmentService(
            machine,
            new AttachmentAccess(groups, policy, maintenance.context.storage()),
            disk,
            bucket,
            blockingScheduler);
    policy.setAttachments(service);
    service.startMaintenance();
  }

  public void setHeadObserver(HeadObserver observer) {
    groups.setHeadObserver(observer);
  }

  /** See {@link HostedGroups#closeReplicas}. */
  public CompletableFuture<Void> closeReplicas() {
    return groups.closeReplicas();
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    new MaintenanceMeters(maintenance).bindTo(registry);
    admission.bindTo(registry);
    requests.bindTo(registry);
    releases.bindTo(registry);
    push.bindTo(registry);
    policy.getAttachments().ifPresent(service -> service.bindTo(registry));
    FunctionCounter.builder("dundb.engine.loads", groups, HostedGroups::getEngineStartCount)
        .description("Times that a group needed more than its head record")
        .register(registry);
    groups.getSender().bindTo(registry);
  }

  private StreamListener acceptStream(PeerStream stream, ByteString openingMessage) {
    boolean fromHost = policy.getHostList().containsHost(stream.getPeer());
    if (fromHost || stream.getPeer().equals(policy.getHostList().getOperator())) {
      stream.markAuthorized();
    }
    if (ReplicaRouter.isGroupStream(openingMessage)) {
      if (fromHost) {
        return requests.acceptOtherStream(
            WorkClass.REPAIR, () -> groups.acceptStream(stream, openingMessage));
      }

      releases.countStream(openingMessage);
      push.recordStream(stream.getPeer());
      return catchUpGate.acceptStream(stream, openingMessage);
    }
    if (fromHost && receivesAppends && openingMessage.equals(ReplicationSender.OPENING_MESSAGE)) {
      return new ReplicationReceiver(stream, groups, scheduler);
    }
    if (servesWatches && openingMessage.startsWith(WatchServer.HEADER)) {
      push.recordStream(stream.getPeer());
      return requests.acceptOtherStream(
          WorkClass.RECONNECT, () -> watchServer.acceptStream(stream, openingMessage));
    }
    if (openingMessage.startsWith(PushCall.HEADER)) {
      return fromHost
          ? push.acceptStream(stream, openingMessage)
          : requests.acceptOtherStream(
              WorkClass.RECONNECT, () -> push.acceptStream(stream, openingMessage));
    }

    AttachmentService attachments = policy.getAttachments().orElse(null);
    if (attachments != null && openingMessage.startsWith(AttachmentChannel.HEADER)) {
      return requests.acceptOtherStream(
          fromHost ? WorkClass.REPAIR : WorkClass.RECONNECT,
          () -> attachments.acceptStream(stream, openingMessage));
    }
    return callServer.acceptStream(stream, openingMessage);
  }
}
