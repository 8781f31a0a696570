package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.Scheduler;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.feature.FeatureSet;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.fleet.FleetHost;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.server.fleet.FleetCall;
import app.dunhollow.db.server.fleet.FleetStatus;
import app.dunhollow.db.server.proto.FleetRequest;
import app.dunhollow.db.server.proto.FleetResponse;
import app.dunhollow.db.server.push.PushReceiver;
import app.dunhollow.db.transport.noise.Handshaker;
import app.dunhollow.db.transport.noise.NoiseHandshaker;
import app.dunhollow.db.transport.session.SessionNetwork;
import app.dunhollow.db.transport.virtual.PlaintextHandshaker;
import app.dunhollow.db.transport.virtual.VirtualNetwork;
import app.dunhollow.db.transport.virtual.VirtualTransport;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Production hosts in virtual time. */
final class VirtualFleet {
  static final long TIMEOUT_MILLIS = 60_000;

  final VirtualScheduler scheduler = new VirtualScheduler();
  final Random random = new Random(1);
  final Environment environment = new Environment(scheduler, random, scheduler);
  final VirtualNetwork network = new VirtualNetwork(scheduler, random);
  final Identity operator = Identity.generate(random);
  final List<VirtualHost> hosts = new ArrayList<>();
  final List<VirtualHost> otherHosts = new ArrayList<>();

  /** The credential with the first host list. */
  final FleetCredential credential;

  final boolean usesTickets;
  HostList hostList;
  private int createdHostCount;

  VirtualFleet(int hostCount) {
    this(hostCount, false);
  }

  /** With {@code usesTickets}, hosts and devices run the production handshake. */
  VirtualFleet(int hostCount, boolean usesTickets) {
    this.usesTickets = usesTickets;
    network.setDefaultDelayMillis(20);
    IntStream.range(0, hostCount).forEach(index -> createHost("host-" + index));
    signHostList(hosts);
    hosts.forEach(VirtualHost::start);
    credential =
        FleetCredential.create(operator, hostList, FleetCredential.DEFAULT_QUOTA_BYTES, random);
  }

  VirtualHost createHost(String stableId) {
    VirtualHost host = new VirtualHost(stableId);
    hosts.add(host);
    return host;
  }

  void signHostList(List<VirtualHost> listedHosts) {
    hostList =
        HostList.create(
            operator,
            hostList == null ? 1 : hostList.getVersion() + 1,
            listedHosts.stream().map(host -> host.entry).toList(),
            List.of());
  }

  /** Sends {@code list} to one host, as {@code caller}. */
  FleetResponse sendHostList(Identity caller, HostList list, VirtualHost host) {
    VirtualTransport transport = network.attach(caller.getId(), List.of());
    CompletableFuture<FleetResponse> response =
        FleetCall.callHost(
            createMachine(caller, transport),
            host.entry.endpoint(),
            FleetRequest.newBuilder().setHostList(list.toByteString()).build());
    waitUntil(response::isDone);
    transport.killProcess();
    return response.join();
  }

  /** Starts the {@link #otherHosts} of another operator, and returns their credential. */
  FleetCredential startOtherFleet() {
    Identity otherOperator = Identity.generate(random);
    IntStream.range(0, 3).forEach(index -> otherHosts.add(new VirtualHost("host-" + index)));
    HostList list =
        HostList.create(
            otherOperator, 1, otherHosts.stream().map(host -> host.entry).toList(), List.of());
    // A host starts with the present value of hostList.
    HostList ownList = hostList;
    hostList = list;
    otherHosts.forEach(VirtualHost::start);
    hostList = ownList;
    return FleetCredential.create(otherOperator, list, FleetCredential.DEFAULT_QUOTA_BYTES, random);
  }

  /** Does what {@code dundb fleet status} does. */
  FleetStatus queryStatus() {
    VirtualTransport transport = network.attach(operator.getId(), List.of());
    CompletableFuture<FleetStatus> status =
        FleetStatus.queryHosts(
            createMachine(operator, transport),
            hostList,
            hosts.stream().map(host -> host.entry).toList());
    waitUntil(status::isDone);
    transport.killProcess();
    return status.join();
  }

  /** Returns whether {@code dundb fleet status} exits with 0 within {@link #TIMEOUT_MILLIS}. */
  boolean pollStatus() {
    long deadlineMillis = scheduler.getMonotonicMillis() + TIMEOUT_MILLIS;
    while (scheduler.getMonotonicMillis() < deadlineMillis) {
      if (queryStatus().isSettled()) {
        return true;
      }
    }
    return false;
  }

  /** Lists a new host instead of {@code host}, and returns it without starting it. */
  VirtualHost replaceHost(VirtualHost host) {
    VirtualHost successor = createHost(host.entry.stableId());
    signHostList(
        hosts.stream()
            .filter(
                each ->
                    each == successor || (each != host && hostList.containsHost(each.key.getId())))
            .toList());
    return successor;
  }

  /** Founds groups whose founders then go offline. */
  List<VirtualDevice> foundOfflineGroups(int groupCount) {
    List<VirtualDevice> founders =
        IntStream.range(0, groupCount)
            .mapToObj(index -> VirtualDevice.found(this, credential, "first"))
            .toList();
    founders.forEach(VirtualDevice::awaitReplicated);
    scheduler.advanceTime(1_000);
    founders.forEach(VirtualDevice::stop);
    return founders;
  }

  /** Waits until no host has work left, and exactly the owners hold equal copies of each group. */
  void awaitSettled(List<VirtualDevice> members) {
    waitUntil(
        () ->
            hosts.stream().allMatch(host -> host.service.getPendingRepairCount() == 0)
                && members.stream().allMatch(member -> isOnlyOnOwners(member.groupId)));
  }

  /** Returns the hosts of {@code groupId}, best rank first. */
  List<VirtualHost> listOwners(GroupId groupId) {
    return hostList.selectHostIds(groupId).stream()
        .flatMap(id -> hosts.stream().filter(host -> host.key.getId().equals(id)))
        .toList();
  }

  Machine createMachine(Identity identity, VirtualTransport transport) {
    return new Machine(identity, environment, transport.startProcess(identity, environment));
  }

  void waitUntil(BooleanSupplier condition) {
    assertThat(scheduler.runUntil(condition, TIMEOUT_MILLIS)).isTrue();
  }

  private boolean isOnlyOnOwners(GroupId groupId) {
    Map<MachineId, ByteString> digests = new HashMap<>();
    hosts.forEach(
        host -> digests.compute(host.key.getId(), (id, old) -> host.storage.findDigest(groupId)));
    return digests.keySet().equals(Set.copyOf(hostList.selectHostIds(groupId)))
        && Set.copyOf(digests.values()).size() == 1;
  }

  final class VirtualHost {
    final Identity key = Identity.generate(random);
    final FleetHost entry;
    MemoryHostStorage storage = new MemoryHostStorage();
    Machine machine;
    HostService service;
    VirtualTransport transport;
    SessionNetwork sessions;
    MeterRegistry meters;
    FeatureSet features = FeatureSet.ALL;
    PushReceiver pushReceiver;

    /** What the admission controller measures. */
    long queueDelayMillis;

    final OffsetClock clock = new OffsetClock(scheduler);
    private ProcessScheduler process;
    private ProcessScheduler linkProcess;
    private ProcessScheduler writer;

    VirtualHost(String stableId) {
      Address address = Address.parse("machine-" + createdHostCount++ + ":1");
      entry = new FleetHost(stableId, new Endpoint(key.getId(), List.of(address)));
    }

    void start() {
      transport = network.attach(key.getId(), entry.endpoint().addresses());
      process = new ProcessScheduler();
      linkProcess = new ProcessScheduler();
      writer = new ProcessScheduler();
      transport.setEventExecutor(linkProcess::runTask);
      Environment processEnvironment = new Environment(clock, random, process);
      sessions =
          transport.startProcess(createHandshaker(), new Environment(clock, random, linkProcess));
      machine = new Machine(key, processEnvironment, sessions).withFeatures(features);
      service =
          new HostService(
              machine,
              hostList,
              storage,
              writer,
              new LoadSignals(() -> queueDelayMillis, () -> 0, 1),
              list -> {});
      sessions.setHandshakeAdmission(service.getHandshakeAdmission());
      if (pushReceiver != null) {
        service.setPushReceiver(pushReceiver);
      }
      meters = new SimpleMeterRegistry();
      service.bindTo(meters);
    }

    private Handshaker createHandshaker() {
      if (!usesTickets) {
        return new PlaintextHandshaker(key.getId(), random);
      }
      NoiseHandshaker handshaker = new NoiseHandshaker(key, random);
      handshaker.issueTickets(clock);
      return handshaker;
    }

    void kill() {
      process.killed = true;
      writer.killed = true;
      storage.discardUnflushed();
      transport.killProcess();
      linkProcess.killed = true;
    }

    void restartEmpty() {
      kill();
      storage = new MemoryHostStorage();
      start();
    }

    void setPaused(boolean paused) {
      linkProcess.setPaused(paused);
      writer.setPaused(paused);
      process.setPaused(paused);
    }

    /** Pauses all but the link layer, so that every stream survives. */
    void setWorkersPaused(boolean paused) {
      process.setPaused(paused);
    }

    /** Stops the writes to the disk, but no read. */
    void setWriterPaused(boolean paused) {
      writer.setPaused(paused);
    }

    /** Delays every task of the workers, like a saturated disk. */
    void setTaskDelayMillis(long delayMillis) {
      process.taskDelayMillis = delayMillis;
    }

    double readGauge(String name) {
      return meters.get(name).gauge().value();
    }
  }

  final class ProcessScheduler implements Scheduler {
    boolean killed;
    long taskDelayMillis;
    private final Queue<Runnable> deferredTasks = new ArrayDeque<>();
    private boolean paused;

    void setPaused(boolean newPaused) {
      paused = newPaused;
      while (!paused && !deferredTasks.isEmpty()) {
        runTask(deferredTasks.remove());
      }
    }

    void runTask(Runnable task) {
      if (paused) {
        deferredTasks.add(task);
      } else if (!killed) {
        task.run();
      }
    }

    @Override
    public void execute(Runnable task) {
      schedule(taskDelayMillis, task);
    }

    @Override
    public void executeInBackground(Runnable task) {
      execute(task);
    }

    @Override
    public Cancellable schedule(long delayMillis, Runnable task) {
      return scheduler.schedule(delayMillis, () -> runTask(task));
    }
  }
}
