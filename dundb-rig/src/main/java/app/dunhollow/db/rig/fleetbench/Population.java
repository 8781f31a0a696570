package app.dunhollow.db.rig.fleetbench;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.Scheduler;
import app.dunhollow.db.core.runtime.ThreadPoolScheduler;
import app.dunhollow.db.replication.ReplicaStatus;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.invitation.IssuedInvitation;
import app.dunhollow.db.replication.keys.KeyRing;
import app.dunhollow.db.replication.membership.Founding;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.transport.TransportThreads;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The groups and load devices of a benchmark, and the operations on them. Thread-safe. */
final class Population implements AutoCloseable {
  static final int TIMEOUT_SECONDS = 20;

  private static final double ZIPF_EXPONENT = 0.8;
  private static final int MAX_MEMBER_COUNT = 300;
  private static final int MAX_DRAW_COUNT = 1_000;
  private static final int SETUP_CONCURRENCY = 256;

  private record OnlineDevice(LoadGroup group, LoadDevice.Run run) {}

  private final FleetCredential credential;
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

  Population(FleetCredential credential, int contentBytes, long seed) {
    this.credential = credential;
    random = new Random(seed);
    content = Bytes.generateRandom(random, contentBytes);
  }

  Scheduler selectScheduler() {
    return schedulers.get(random.nextInt(schedulers.size()));
  }

  /** Founds groups whose founders then go offline. Returns the number of failures. */
  int foundGroups(int groupCount) {
    return runConcurrently(groupCount, index -> foundGroup());
  }

  /** Brings devices online for good, the busiest groups first. Returns the number of failures. */
  int connectDevices(int totalCount) {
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

  /** Joins each written group again. Returns how many lack a write that was replicated. */
  int countGroupsWithLostWrites() {
    List<LoadGroup> written =
        groups.stream().filter(group -> !group.writeCounts().isEmpty()).toList();
    return runConcurrently(written.size(), index -> checkWrites(written.get(index)));
  }

  LoadGroup selectGroupToJoin() {
    return drawGroup(group -> group.memberCount().get() < MAX_MEMBER_COUNT ? group : null);
  }

  LoadGroup getQuietestGroup() {
    return groups.get(groups.size() - 1);
  }

  /** Runs the main job on a new device, which goes offline once its write is replicated. */
  CompletableFuture<Void> joinGroup(LoadGroup group, Runnable onAcknowledged) {
    LoadDevice device = createDevice(group);
    return runOnline(
        group,
        device,
        run ->
            run.joinGroup(group.invitation())
                .thenRun(() -> checkContent(device))
                .thenCompose(unused -> run.commitWrite(group, onAcknowledged)));
  }

  /** Opens the app of an offline device, and closes it when it has caught up. */
  CompletableFuture<Void> reconnectDevice(Runnable onCaughtUp) {
    return drawGroup(
        group -> {
          LoadDevice device = group.offlineDevices().poll();
          return device == null
              ? null
              : runOnline(group, device, run -> run.catchUp().thenRun(onCaughtUp));
        });
  }

  /** Commits one write on a device of {@link #connectDevices}. */
  CompletableFuture<Void> commitWrite(Runnable onReplicated) {
    OnlineDevice writer = onlineDevices.get(drawZipfIndex(onlineDevices.size()));
    return writer
        .run()
        .commitWrite(writer.group(), () -> {})
        .thenRun(onReplicated)
        .orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  @Override
  public void close() {
    runConcurrently(onlineDevices.size(), index -> onlineDevices.get(index).run().stopRun());
    schedulers.forEach(ThreadPoolScheduler::close);
    transportThreads.release();
  }

  private CompletableFuture<Void> foundGroup() {
    Environment environment = createEnvironment();
    Identity key = Identity.generate(environment.random());
    Founding founding = Founding.create(key, List.of(), credential, environment.random());
    LoadDevice founder = new LoadDevice(key, founding.getGroupId(), environment);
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
    LoadGroup group = new LoadGroup(issued.invitation());
    groups.add(group);
    return runOnline(
        group,
        founder,
        run ->
            run.runUntil(
                replica -> {
                  replica.found(founding, content);
                  replica.appendControl(issued.controlRecord());
                  return ReplicaStatus::replicated;
                }));
  }

  private CompletableFuture<Void> checkWrites(LoadGroup group) {
    LoadDevice device = createDevice(group);
    Predicate<ReplicaStatus> hasAllWrites =
        status ->
            group.writeCounts().entrySet().stream()
                .allMatch(write -> device.state.getWriteCount(write.getKey()) >= write.getValue());
    return runOnline(
        group,
        device,
        run ->
            run.joinGroup(group.invitation())
                .thenCompose(unused -> run.runUntil(replica -> hasAllWrites)));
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
    return outcome
        .handle((unused, failure) -> run)
        .thenCompose(LoadDevice.Run::stopRun)
        .thenCompose(unused -> outcome)
        .thenRun(() -> group.offlineDevices().add(device));
  }

  private LoadDevice createDevice(LoadGroup group) {
    Environment environment = createEnvironment();
    group.memberCount().incrementAndGet();
    return new LoadDevice(
        Identity.generate(environment.random()), group.invitation().getGroupId(), environment);
  }

  private Environment createEnvironment() {
    return new Environment(Clock.SYSTEM, new Random(random.nextLong()), selectScheduler());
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
    Semaphore permits = new Semaphore(SETUP_CONCURRENCY);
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
    permits.acquireUninterruptibly(SETUP_CONCURRENCY);
    return failureCount.get();
  }
}
