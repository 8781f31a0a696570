package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.transport.wire.DialPurpose;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The controller in front of one modelled queue, which serves a fixed cost per millisecond. */
class AdmissionControllerTest {
  private static final int JOIN_COST = 17;
  private static final int RECONNECT_COST = 2;

  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final Random random = new Random(1);
  private final int[] admittedCounts = new int[DialPurpose.values().length];
  private int costPerMilli = 10;
  private long backlogCost;
  private long unsentBytes;
  private long servedCost;
  private long maxDelayMillis;
  private int refusedCount;
  private int maxRetryAfterMillis;
  private final AdmissionController controller =
      new AdmissionController(
          new Environment(scheduler, random, scheduler),
          new LoadSignals(() -> backlogCost / costPerMilli, () -> unsentBytes, 1),
          new AdmissionController.FleetState() {});

  @Test
  void workBelowTheCapacityNeverWaits() {
    offerLoad(5_000, 0.1, 2);

    assertThat(controller.isLimiting()).isFalse();
    assertThat(refusedCount).isZero();
    assertThat(admittedCounts[DialPurpose.DIAL_PURPOSE_RECONNECT_VALUE]).isEqualTo(10_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 10, 50})
  void threeTimesTheCapacityKeepsTheThreadsBusyAndTheirQueueShortAndServesAllJoins(int capacity) {
    costPerMilli = capacity;
    double joinRate = 0.5 * capacity / JOIN_COST;
    double reconnectRate = 2.5 * capacity / RECONNECT_COST;
    offerLoad(2_000, joinRate, reconnectRate);
    resetCounts();

    int joinCount = offerLoad(10_000, joinRate, reconnectRate);

    assertThat(servedCost).isGreaterThan(10_000L * capacity * 95 / 100);
    assertThat(maxDelayMillis).isLessThan(5 * AdmissionController.TARGET_DELAY_MILLIS);
    assertThat(admittedCounts[DialPurpose.DIAL_PURPOSE_JOIN_VALUE])
        .isGreaterThan(joinCount * 97 / 100);
    assertThat(controller.isShedding()).isTrue();

    offerLoad(1_500, joinRate / 2, 0);
    assertThat(controller.isShedding()).isFalse();
  }

  @Test
  void floodOfJoinsLeavesAShareToReconnectsAndHosts() {
    offerLoad(2_000, 5, 5);
    resetCounts();
    submitHandshake(DialPurpose.DIAL_PURPOSE_FLEET);

    offerLoad(5_000, 5, 5);

    assertThat(admittedCounts[DialPurpose.DIAL_PURPOSE_FLEET_VALUE]).isOne();
    assertThat((long) admittedCounts[DialPurpose.DIAL_PURPOSE_RECONNECT_VALUE] * RECONNECT_COST)
        .isBetween(servedCost * 9 / 100, servedCost * 14 / 100);
  }

  @Test
  void stormOnAnIdleHostReachesItsCapacityWithinASecond() {
    costPerMilli = 50;

    offerLoad(1_000, 0, 200);
    resetCounts();
    offerLoad(1_000, 0, 200);

    assertThat(servedCost).isGreaterThan(45_000);
    assertThat(maxRetryAfterMillis)
        .isBetween(
            AdmissionQueue.STORM_RETRY_AFTER_MILLIS - 100, AdmissionQueue.STORM_RETRY_AFTER_MILLIS);

    offerLoad(20_000, 0, 600);
    assertThat(maxRetryAfterMillis).isBetween(10_000, 11_000);
  }

  @Test
  void devicesThatReturnToAHostRetryAtTheRateThatItAdmits() {
    int deviceCount = 20 * AdmissionController.OPTIONAL_HANDSHAKES_PER_CORE_SECOND;
    IntStream.range(0, deviceCount).forEach(index -> dialUntilAdmitted());

    scheduler.advanceTime(25_000);

    assertThat(admittedCounts[DialPurpose.DIAL_PURPOSE_OPTIONAL_VALUE]).isEqualTo(deviceCount);
    assertThat(refusedCount).isLessThan(deviceCount);
  }

  @Test
  void reconnectsYieldToCommitsThatAreLate() {
    offerLoad(2_000, 0, 10);
    for (int index = 0; index < 20_000; index++) {
      controller.queueWork(WorkClass.ESTABLISHED, () -> 3, () -> backlogCost += 3);
    }
    offerLoad(500, 0, 10);
    resetCounts();

    offerLoad(4_000, 0, 10);

    assertThat((long) admittedCounts[DialPurpose.DIAL_PURPOSE_RECONNECT_VALUE] * RECONNECT_COST)
        .isBetween(servedCost / 100, servedCost * 3 / 100);
  }

  @Test
  void unsentBytesLimitAdmissionToTheGuaranteedRate() {
    unsentBytes = 2 * AdmissionController.TARGET_UNSENT_BYTES;

    offerLoad(4_000, 0, 2);

    assertThat(servedCost / 4.0)
        .isBetween(
            0.9 * AdmissionRate.MIN_COST_PER_CORE_SECOND,
            1.1 * AdmissionRate.MIN_COST_PER_CORE_SECOND);
    assertThat(refusedCount).isPositive();
  }

  /** Rates are per millisecond. Returns the number of joins. */
  private int offerLoad(int millis, double joinRate, double reconnectRate) {
    int joinCount = 0;
    for (int step = 0; step < millis; step++) {
      joinCount += submitHandshakes(DialPurpose.DIAL_PURPOSE_JOIN, joinRate);
      submitHandshakes(DialPurpose.DIAL_PURPOSE_RECONNECT, reconnectRate);
      long cost = Math.min(backlogCost, costPerMilli);
      backlogCost -= cost;
      servedCost += cost;
      maxDelayMillis = Math.max(maxDelayMillis, backlogCost / costPerMilli);
      scheduler.advanceTime(1);
    }
    return joinCount;
  }

  private int submitHandshakes(DialPurpose purpose, double meanCount) {
    int count = (int) (meanCount + random.nextDouble());
    for (int index = 0; index < count; index++) {
      submitHandshake(purpose);
    }
    return count;
  }

  private void submitHandshake(DialPurpose purpose) {
    boolean join = purpose == DialPurpose.DIAL_PURPOSE_JOIN;
    int streamCost = (join ? JOIN_COST : RECONNECT_COST) - 1;
    Runnable openStream = () -> backlogCost += streamCost;
    controller.submitHandshake(
        purpose,
        () -> {
          admittedCounts[purpose.getNumber()]++;
          backlogCost++;
          if (controller.tryAdmit(streamCost)) {
            openStream.run();
          } else {
            controller.queueWork(WorkClass.forPurpose(purpose), () -> streamCost, openStream);
          }
        },
        (retryAfterMillis, fleetWide) -> {
          refusedCount++;
          maxRetryAfterMillis = Math.max(maxRetryAfterMillis, retryAfterMillis);
        });
  }

  private void dialUntilAdmitted() {
    controller.submitHandshake(
        DialPurpose.DIAL_PURPOSE_OPTIONAL,
        () -> admittedCounts[DialPurpose.DIAL_PURPOSE_OPTIONAL_VALUE]++,
        (retryAfterMillis, fleetWide) -> {
          refusedCount++;
          scheduler.schedule(retryAfterMillis, this::dialUntilAdmitted);
        });
  }

  private void resetCounts() {
    Arrays.fill(admittedCounts, 0);
    servedCost = 0;
    maxDelayMillis = 0;
  }
}
