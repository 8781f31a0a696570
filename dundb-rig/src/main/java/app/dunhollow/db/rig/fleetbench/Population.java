package app.dunhollow.db.rig.fleetbench;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.Scheduler;
import app.dunhollow.db.core.runtime.ThreadPoolScheduler;
import app.dunhollow.db.replication.ReplicaStatus;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.invitation.IssuedInvitation;
import app.dunhollow.db.replication.keys.KeyRing;
import app.dunhollow.db.replication.membership.Founding;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.rig.cluster.Tasks;
import app.dunhollow.db.transport.TransportThreads;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The groups and load devices of a benchmark, and the operations on them. Thread-safe. */
final class Population implements AutoCloseable {
  static final int TIMEOUT_SECONDS = 20;

  private static final double ZIPF_EXPONENT = 0.8;
  private static final int MAX_MEMBER_COUNT = 300;
  private static final int CLASSROOM_DEVICE_COUNT = 300;

  /** Bounds the generator's memory. The other members of a group never reconnect. */
  private static final int MAX_OFFLINE_DEVICE_COUNT = 64;

  private static final int MAX_DRAW_COUNT = 1_000;
  private static final int SETUP_CONCURRENCY = 256;

  private record OnlineDevice(LoadGroup group, LoadDevice.Run run) {}

  private final FleetCredential credential;
  private final PopulationOptions options;
  private final ByteString content;
  private final Random random;

  /** Keeps the event loops running while no device is online. */
  private final TransportThreads transportThreads = TransportThreads.acquire();

  /** Several, because each has one timer thread for the heartbeats of its devices. */
  private final List<ThreadPoolScheduler> schedulers =
      IntStream.range(0, Runtime.getRuntime().availableProcessors())
          .mapToObj(index -> new ThreadPoolScheduler(2))
          .toList();

  private final List<LoadGroup> groups = Collections.synchronizedList(new ArrayList<>());
  private final List<OnlineDevice> onlineDevices = Collections.synchronizedList(new ArrayList<>());

  private final Set<GroupId> classrooms = ConcurrentHashMap.newKeySet();
  private volatile long foundedBytesPerGroup;

  Population(FleetCredential credential, PopulationOptions options, long seed) {
    this.credential = credential;
    this.options = options;
    random = new Random(seed);
    content = Bytes.generateRandom(random, options.groupBytes);
  }

  Scheduler selectScheduler() {
    return schedulers.get(random.nextInt(schedulers.size()));
  }

  /** Founds groups whose founders then go offline. Returns the number of failures. */
  int foundGroups(int groupCount) {
    return runConcurrently(groupCount, index -> foundGroup());
  }

  /**
   * Keeps {@code totalCount} devices online, the busiest groups first. Returns the number of
   * failures.
   */
  int setOnlineCount(int totalCount) {
    while (onlineDevices.size() > totalCount) {
      onlineDevices.remove(onlineDevices.size() - 1).run().stopRun().join();
    }
    int firstIndex = onlineDevices.size();
    return runConcurrently(
        totalCount - firstIndex,
        index -> {
          LoadGroup group = groups.get((firstIndex + index) % groups.size());
          LoadDevice.Run run = createDevice(group).startRun();
          return run.joinGroup(group.invitation())
              .orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS)
              .thenRun(() -> onlineDevices.add(new OnlineDevice(group, run)));
        });
  }

  /** Joins each written group again, and returns how many groups had each result. */
  Map<WriteCheck, Integer> checkWrites() {
    List<LoadGroup> written =
        groups.stream().filter(group -> !group.writeCounts().isEmpty()).toList();
    Map<WriteCheck, Integer> groupCounts = new ConcurrentHashMap<>();
    int failureCount =
        runConcurrently(
            written.size(),
            index ->
                checkWrites(written.get(index))
                    .thenAccept(result -> groupCounts.merge(result, 1, Integer::sum)));
    groupCounts.put(WriteCheck.JOIN_FAILED, failureCount);
    return groupCounts;
  }

  long getFoundedBytesPerGroup() {
    return foundedBytesPerGroup;
  }

  boolean isClassroom(LoadGroup group) {
    return classrooms.contains(group.invitation().getGroupId());
  }

  private boolean isServedByFirstHost(GroupId groupId) {
    HostList list = credential.getHostList();
    return list.selectHostIds(groupId).get(0).equals(list.getHosts().get(0).endpoint().id());
  }

  /** Runs the main job on a new device, which goes offline once its write is replicated. */
  CompletableFuture<Void> joinGroup(OpenLoop.Sample sample, int deadlineMillis) {
    LoadGroup group =
        drawGroup(drawn -> drawn.memberCount().get() < MAX_MEMBER_COUNT ? drawn : null);
    LoadDevice device = createDevice(group);
    return runOnline(
        group,
        device,
        run ->
            sample.applyDeadline(
                joinAndWrite(group, run, () -> sample.stopClock(group)), deadlineMillis));
  }

  /**
   * Joins 300 devices to a quiet group at once, and returns when their writes are replicated. They
   * have threads of their own, so that their work does not delay the devices that time the other
   * groups.
   */
  void joinClassroom() {
    LoadGroup group = groups.get(Math.floorMod(-1 - classrooms.size(), groups.size()));
    classrooms.add(group.invitation().getGroupId());
    try (ThreadPoolScheduler scheduler =
        new ThreadPoolScheduler(Math.max(1, schedulers.size() / 4))) {
      Tasks.awaitAll(
          IntStream.range(0, CLASSROOM_DEVICE_COUNT)
              .mapToObj(
                  index ->
                      runOnline(
                          group,
                          createDevice(group, scheduler),
                          run -> joinAndWrite(group, run, () -> {})))
              .toList());
    }
  }

  private CompletableFuture<Void> joinAndWrite(
      LoadGroup group, LoadDevice.Run run, Runnable onAcknowledged) {
    return run.joinGroup(group.invitation())
        .thenRun(() -> checkContent(run.getDevice()))
        .thenCompose(unused -> run.commitWrite(group, onAcknowledged));
  }

  /** Opens the app of an offline device, and closes it when it has caught up. */
  CompletableFuture<Void> reconnectDevice(OpenLoop.Sample sample, int deadlineMillis) {
    return drawGroup(
        group -> {
          LoadDevice device = group.offlineDevices().poll();
          return device == null
              ? null
              : runOnline(
                  group,
                  device,
                  run ->
                      sample.applyDeadline(
                          run.catchUp().thenRun(() -> sample.stopClock(group)), deadlineMillis));
        });
  }

  /** Commits one write on a device of {@link #setOnlineCount}. */
  CompletableFuture<Void> commitWrite(OpenLoop.Sample sample) {
    OnlineDevice writer = onlineDevices.get(drawZipfIndex(onlineDevices.size()));
    return writer
        .run()
        .commitWrite(writer.group(), () -> {})
        .thenRun(() -> sample.stopClock(writer.group()))
        .orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  @Override
  public void close() {
    setOnlineCount(0);
    schedulers.forEach(ThreadPoolScheduler::close);
    transportThreads.release();
  }

  private CompletableFuture<Void> foundGroup() {
    Environment environment = createEnvironment(selectScheduler());
    Identity key = Identity.generate(environment.random());
    Founding founding = createFounding(key, environment);
    LoadDevice founder =
        new LoadDevice(key, founding.getGroupId(), environment, options.delayMillis);
    founder.state.applyCommit(key.getId(), content, true);
    Membership membership = new Membership(founding);
    IssuedInvitation issued =
        IssuedInvitation.create(
            membership,
            key.getId(),
            List.of(),
            new KeyRing(membership, key, List.of()).getHeadKeys(),
            InvitationOptions.DEFAULT,
            environment);
    LoadGroup group =
        new LoadGroup(issued.invitation(), isServedByFirstHost(founding.getGroupId()));
    groups.add(group);
    return runOnline(
            group,
            founder,
            run ->
                run.runUntil(
                    replica -> {
                      replica.found(founding, content);
                      for (int index = 0; index < options.commitCount; index++) {
                        replica.appendCommit(founder.state.createWrite(key.getId()), false);
                      }
                      replica.appendControl(issued.controlRecord());
                      return ReplicaStatus::replicated;
                    }))
        .thenRun(() -> foundedBytesPerGroup = founder.countLogBytes());
  }

  private Founding createFounding(Identity key, Environment environment) {
    Founding founding;
    do {
      founding = Founding.create(key, List.of(), credential, environment.random());
    } while (options.oneUpstream && !isServedByFirstHost(founding.getGroupId()));
    return founding;
  }

  private CompletableFuture<WriteCheck> checkWrites(LoadGroup group) {
    long deadlineMillis =
        Clock.SYSTEM.getMonotonicMillis() + TimeUnit.SECONDS.toMillis(TIMEOUT_SECONDS);
    LoadDevice device = createDevice(group);
    LoadDevice.Run run = device.startRun();
    CompletableFuture<WriteCheck> outcome =
        run.joinGroup(group.invitation())
            .orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS)
            .thenCompose(
                unused ->
                    WriteCheck.awaitWrites(
                        device.state,
                        group.writeCounts(),
                        selectScheduler(),
                        deadlineMillis - Clock.SYSTEM.getMonotonicMillis()));
    return run.stopAfter(outcome);
  }

  private void checkContent(LoadDevice device) {
    if (!device.state.getContent().equals(content)) {
      throw new IllegalStateException("A joiner became writable without the group's content");
    }
  }

  private static CompletableFuture<Void> runOnline(
      LoadGroup group, LoadDevice device, Function<LoadDevice.Run, CompletableFuture<Void>> task) {
    LoadDevice.Run run = device.startRun();
    CompletableFuture<Void> outcome = task.apply(run).orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    return run.stopAfter(outcome)
        .thenRun(
            () -> {
              if (run.isWritable() && group.offlineDevices().size() < MAX_OFFLINE_DEVICE_COUNT) {
                group.offlineDevices().add(device);
              }
            });
  }

  private LoadDevice createDevice(LoadGroup group) {
    return createDevice(group, selectScheduler());
  }

  private LoadDevice createDevice(LoadGroup group, Scheduler scheduler) {
    Environment environment = createEnvironment(scheduler);
    group.memberCount().incrementAndGet();
    return new LoadDevice(
        Identity.generate(environment.random()),
        group.invitation().getGroupId(),
        environment,
        options.delayMillis);
  }

  private Environment createEnvironment(Scheduler scheduler) {
    return new Environment(Clock.SYSTEM, new Random(random.nextLong()), scheduler);
  }

  /** Returns the first result that is not null. */
  private <T> T drawGroup(Function<LoadGroup, @Nullable T> attempt) {
    for (int drawCount = 0; drawCount < MAX_DRAW_COUNT; drawCount++) {
      T result = attempt.apply(groups.get(drawZipfIndex(groups.size())));
      if (result != null) {
        return result;
      }
    }
    throw new IllegalStateException("Every group is full or online; increase --groups");
  }

  /** Inverts the distribution function of the continuous power law on [1, count + 1). */
  private int drawZipfIndex(int count) {
    double power = 1 - ZIPF_EXPONENT;
    double rank = Math.pow(1 + random.nextDouble() * (Math.pow(count + 1, power) - 1), 1 / power);
    return Math.min(count, (int) rank) - 1;
  }

  private int runConcurrently(int taskCount, IntFunction<CompletableFuture<Void>> task) {
    // A founder with a long history must not queue behind too many others.
    int concurrency = Math.max(8, SETUP_CONCURRENCY / (1 + options.commitCount / 64));
    Semaphore permits = new Semaphore(concurrency);
    AtomicInteger failureCount = new AtomicInteger();
    for (int index = 0; index < taskCount; index++) {
      permits.acquireUninterruptibly();
      var unused =
          CompletableFuture.completedFuture(index)
              .thenComposeAsync(task::apply, selectScheduler())
              .whenComplete(
                  (result, failure) -> {
                    failureCount.addAndGet(failure == null ? 0 : 1);
                    permits.release();
                  });
    }
    permits.acquireUninterruptibly(concurrency);
    return failureCount.get();
  }
}
