package app.dunhollow.db.server.host;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.transport.session.GroupBuckets;
import app.dunhollow.db.transport.session.HandshakeAdmission;
import app.dunhollow.db.transport.stream.HandshakeObserver;
import app.dunhollow.db.transport.wire.DialPurpose;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Decides when the work of devices starts, so that the queues of the host's threads stay short and
 * started work finishes. Below the target delay, all work starts at once. Above it, work waits
 * here, and leaves at the {@link AdmissionRate} in weighted fair order. Only handshakes are
 * refused; flow control bounds what streams can queue. A {@link HandshakeThrottle} refuses them too
 * while the network in front of the host is congested. See journal/admission-control.md.
 * Thread-safe.
 */
final class AdmissionController implements HandshakeAdmission, MeterBinder {
  /** What the host knows about the other hosts. Thread-safe. */
  interface FleetState {
    /** While this holds, only other hosts are admitted. */
    default boolean isRevalidating() {
      return false;
    }

    /** Returns whether most other hosts are under load too, so that failing over would not help. */
    default boolean isOverloaded() {
      return false;
    }

    /** Returns whether so many groups await repair that a new session would likely need one. */
    default boolean isLagging() {
      return false;
    }
  }

  static final long TARGET_DELAY_MILLIS = 50;

  /** Counts like the target delay. It is about a second of a gigabit link. */
  static final long TARGET_UNSENT_BYTES = 128L << 20;

  /**
   * Optional handshakes never wait. A host that returns is dialed by all devices of its groups, and
   * takes them back at this rate.
   */
  static final int OPTIONAL_HANDSHAKES_PER_CORE_SECOND = 100;

  private static final long MAX_ESTABLISHED_WAIT_MILLIS = 200;
  private static final long STEP_MILLIS = 2;

  /** For this long after a refusal, the host is not ready. */
  private static final long SHEDDING_MILLIS = 1_000;

  /** For this long after a refusal for congestion, the host counts as busy. */
  private static final long THROTTLING_MILLIS = 2_000;

  private static final String REFUSALS_NAME = "dundb.admission.refusals";
  private static final String REFUSALS_DESCRIPTION = "Handshakes that were refused for overload";

  private final Environment environment;
  private final LoadSignals signals;
  private final FleetState fleet;
  private final AdmissionRate rate;
  private final Map<WorkClass, AdmissionQueue> queues = new EnumMap<>(WorkClass.class);
  private final LongAdder unlimitedCost = new LongAdder();
  private final HandshakeThrottle throttle;
  private final RateLimit optionalRate;
  private final RetrySchedule optionalRetries = new RetrySchedule();
  private final LongAdder optionalRefusalCount = new LongAdder();

  /** Whether work has to wait. A timer then runs every step. */
  private volatile boolean limiting;

  private volatile long stepMillis;
  private volatile long throttlingEndMillis = Long.MIN_VALUE;

  private double virtualTime;

  AdmissionController(Environment environment, LoadSignals signals, FleetState fleet) {
    this.fleet = fleet;
    this.environment = environment;
    this.signals = signals;
    rate = new AdmissionRate(signals.coreCount());
    throttle = new HandshakeThrottle(environment.clock(), signals.coreCount());
    optionalRate =
        new RateLimit(
            environment.clock(), OPTIONAL_HANDSHAKES_PER_CORE_SECOND * signals.coreCount());
    for (WorkClass workClass : WorkClass.values()) {
      queues.put(workClass, new AdmissionQueue(workClass, signals.coreCount()));
    }
    stepMillis = getNowMillis();
  }

  /** Returns whether work is waiting for admission. */
  boolean isLimiting() {
    return limiting;
  }

  @Override
  public boolean isBusy() {
    return limiting || getNowMillis() < throttlingEndMillis;
  }

  @Override
  public HandshakeObserver observeHandshake() {
    return throttle.recordHandshake();
  }

  /** See {@link HandshakeThrottle#expectsAbandonment}. */
  boolean expectsAbandonment() {
    return throttle.expectsAbandonment();
  }

  /** Returns whether a handshake has just been refused. */
  synchronized boolean isShedding() {
    long startMillis = getNowMillis() - SHEDDING_MILLIS;
    return queues.values().stream().anyMatch(queue -> queue.getLatestRefusalMillis() > startMillis);
  }

  /**
   * Returns whether work of {@code cost} may start at once. Otherwise the caller passes it to
   * {@link #queueWork}. A cost of 1 is about that of a handshake.
   */
  boolean tryAdmit(int cost) {
    if (!limiting && getNowMillis() - stepMillis >= STEP_MILLIS) {
      checkPressure();
    }
    if (limiting) {
      return false;
    }
    unlimitedCost.add(cost);
    return true;
  }

  /**
   * Runs {@code action} later, on a timer's thread and without any lock of this controller. {@code
   * cost} is read just before that, and must take no lock.
   */
  synchronized void queueWork(WorkClass workClass, IntSupplier cost, Runnable action) {
    prepareQueue(workClass).addStreamWork(GroupBuckets.NO_GROUP, getNowMillis(), cost, action);
  }

  /** Like {@link #queueWork}, for a join in one of the {@link GroupBuckets}. */
  synchronized void queueJoinWork(int groupBucket, IntSupplier cost, Runnable action) {
    prepareQueue(WorkClass.JOIN).addStreamWork(groupBucket, getNowMillis(), cost, action);
  }

  @Override
  public boolean submitHandshake(DialPurpose purpose, Runnable start, Refuser refuser) {
    return submitHandshake(purpose, GroupBuckets.NO_GROUP, start, refuser);
  }

  @Override
  public boolean submitHandshake(
      DialPurpose purpose, int groupBucket, Runnable start, Refuser refuser) {
    IntConsumer refuse = millis -> refuser.refuse(millis, fleet.isOverloaded());
    if (purpose == DialPurpose.DIAL_PURPOSE_OPTIONAL
        && (isBusy() || fleet.isLagging() || !optionalRate.tryAcquire())) {
      refuse.accept(recordOptionalRefusal());
      return true;
    }
    WorkClass workClass = WorkClass.forPurpose(purpose);
    if (!throttle.tryAcquire(workClass)) {
      throttlingEndMillis = getNowMillis() + THROTTLING_MILLIS;
      refuse.accept(recordRefusal(workClass));
      return true;
    }
    if (tryAdmit(AdmissionQueue.HANDSHAKE_COST)) {
      start.run();
      return true;
    }
    synchronized (this) {
      int bucketIndex = workClass == WorkClass.JOIN ? groupBucket : GroupBuckets.NO_GROUP;
      if (prepareQueue(workClass).tryAddHandshake(bucketIndex, getNowMillis(), start, refuse)) {
        return false;
      }
    }
    refuse.accept(recordRefusal(workClass));
    return true;
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    Gauge.builder("dundb.queue.delay.seconds", () -> signals.queueDelayMillis().getAsLong() / 1e3)
        .description("How long the oldest task or packet has waited for a thread")
        .register(registry);
    Gauge.builder("dundb.unsent.bytes", signals.unsentBytes()::getAsLong)
        .description("Messages and TCP packets that wait to be sent")
        .register(registry);
    Gauge.builder("dundb.overdue.handshakes", throttle::countOverdue)
        .description("Handshakes of members that await their confirmation after 400 ms")
        .register(registry);
    FunctionCounter.builder(REFUSALS_NAME, optionalRefusalCount, LongAdder::sum)
        .description(REFUSALS_DESCRIPTION)
        .tag("class", "optional")
        .register(registry);
    for (AdmissionQueue queue : queues.values()) {
      Gauge.builder("dundb.admission.waiting", queue, this::countWaiting)
          .description("Handshakes and streams that wait for admission")
          .tag("class", queue.workClass.getLabel())
          .register(registry);
      FunctionCounter.builder(REFUSALS_NAME, queue, this::countRefusals)
          .description(REFUSALS_DESCRIPTION)
          .tag("class", queue.workClass.getLabel())
          .register(registry);
    }
  }

  /** Returns the retry-after. These devices have a host, so their retries need no surplus. */
  private synchronized int recordOptionalRefusal() {
    optionalRefusalCount.increment();
    int offsetMillis = AdmissionQueue.STORM_RETRY_AFTER_MILLIS - RetrySchedule.MIN_DELAY_MILLIS;
    return offsetMillis
        + optionalRetries.reserveDelayMillis(
            getNowMillis() + offsetMillis,
            OPTIONAL_HANDSHAKES_PER_CORE_SECOND * signals.coreCount(),
            RetrySchedule.MAX_DELAY_MILLIS - offsetMillis);
  }

  /** Returns the retry-after. */
  private synchronized int recordRefusal(WorkClass workClass) {
    return requireNonNull(queues.get(workClass)).recordRefusal(getNowMillis());
  }

  private synchronized double countWaiting(AdmissionQueue queue) {
    return queue.getSize();
  }

  private synchronized double countRefusals(AdmissionQueue queue) {
    return (double) queue.getRefusedCount();
  }

  private AdmissionQueue prepareQueue(WorkClass workClass) {
    startLimiting();
    AdmissionQueue queue = requireNonNull(queues.get(workClass));
    queue.advanceVirtualTime(virtualTime);
    return queue;
  }

  private void checkPressure() {
    boolean mustWait = measurePressure() >= 1 || fleet.isRevalidating();
    synchronized (this) {
      if (!limiting) {
        if (mustWait) {
          startLimiting();
        }
        rate.recordUnlimitedStep(takeStepSeconds(), unlimitedCost.sumThenReset());
      }
    }
  }

  private void startLimiting() {
    if (!limiting) {
      environment.scheduler().schedule(STEP_MILLIS, this::runStep);
      limiting = true;
    }
  }

  /** The next step is scheduled first, so that no failure can leave the work waiting. */
  private void runStep() {
    Cancellable nextStep = environment.scheduler().schedule(STEP_MILLIS, this::runStep);
    double pressure = measurePressure();
    boolean onlyFleet = fleet.isRevalidating();
    List<Runnable> actions = new ArrayList<>();
    synchronized (this) {
      // Idle threads say nothing about the rate while admission is suspended.
      rate.recordLimitedStep(takeStepSeconds(), onlyFleet ? 1 : pressure);
      AdmissionQueue queue = findNextQueue(onlyFleet);
      while (queue != null && rate.hasBudget()) {
        virtualTime = queue.getVirtualTime();
        rate.chargeCost(queue.takeWork(stepMillis, isYielding(queue.workClass), actions));
        queue = findNextQueue(onlyFleet);
      }
      queues.values().forEach(each -> each.takeExpired(stepMillis, actions));
      if (queue == null && pressure < 1 && !onlyFleet) {
        nextStep.cancel();
        limiting = false;
      }
    }
    for (Runnable action : actions) {
      try {
        action.run();
      } catch (RuntimeException e) {
        // The other actions belong to other devices.
        LoggerFactory.getLogger(AdmissionController.class).error("Cannot start admitted work", e);
      }
    }
  }

  /** Each further device would add its messages to those that are late already. */
  private boolean isYielding(WorkClass workClass) {
    return (workClass == WorkClass.RECONNECT || workClass == WorkClass.FAILOVER)
        && requireNonNull(queues.get(WorkClass.ESTABLISHED)).getStreamWaitMillis(stepMillis)
            > MAX_ESTABLISHED_WAIT_MILLIS;
  }

  private @Nullable AdmissionQueue findNextQueue(boolean onlyFleet) {
    AdmissionQueue next = null;
    for (AdmissionQueue queue : queues.values()) {
      if (queue.getSize() > 0
          && (!onlyFleet || queue.workClass == WorkClass.FLEET)
          && (next == null || queue.getVirtualTime() < next.getVirtualTime())) {
        next = queue;
      }
    }
    return next;
  }

  private double takeStepSeconds() {
    long previousMillis = stepMillis;
    stepMillis = getNowMillis();
    return (stepMillis - previousMillis) / 1e3;
  }

  /** Takes the locks of the transport and the workers, so the caller must hold none. */
  private double measurePressure() {
    return Math.max(
        (double) signals.queueDelayMillis().getAsLong() / TARGET_DELAY_MILLIS,
        (double) signals.unsentBytes().getAsLong() / TARGET_UNSENT_BYTES);
  }

  private long getNowMillis() {
    return environment.clock().getMonotonicMillis();
  }
}
