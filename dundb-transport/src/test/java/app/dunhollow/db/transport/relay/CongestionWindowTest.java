package app.dunhollow.db.transport.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Drives a window over a model of a path with one bottleneck and an unlimited queue. */
class CongestionWindowTest {
  private static final int PACKET_BYTES = 4_096;

  private final CongestionWindow window = new CongestionWindow();
  private final Queue<Double> pongTimes = new ArrayDeque<>();
  private int nowMillis;
  private double busyUntilMillis;

  private record Measurement(double utilization, double maxQueueMillis) {}

  @ParameterizedTest
  @CsvSource({"2500,1800", "2500,100", "625,100", "625,1800", "125,900", "125000,2"})
  void fillsThePathWithAShortQueue(int bytesPerMilli, int roundTripMillis) throws Exception {
    measureIdlePath(roundTripMillis);

    assertThat(sendData(5_000, bytesPerMilli, roundTripMillis).utilization()).isGreaterThan(0.99);
    sendData(60_000, bytesPerMilli, roundTripMillis);
    Measurement steadyState = sendData(10_000, bytesPerMilli, roundTripMillis);

    assertThat(steadyState.utilization()).isGreaterThan(0.99);
    assertThat(steadyState.maxQueueMillis()).isLessThan(700);
  }

  @Test
  void recoversAfterThePathBecomesLonger() throws Exception {
    measureIdlePath(100);
    sendData(5_000, 2_500, 100);

    sendData(60_000, 2_500, 1_800);

    assertThat(sendData(10_000, 2_500, 1_800).utilization()).isGreaterThan(0.99);
  }

  @Test
  void laterMeasurementCorrectsAnInflatedInitialWindow() throws Exception {
    measureIdlePath(1_000);
    measureIdlePath(100);

    assertThat(sendData(5_000, 625, 100).maxQueueMillis()).isLessThan(1_000);
  }

  @Test
  void fillsAPathThatBecameLongerWhileIdleWithoutASlowStart() throws Exception {
    measureIdlePath(2);
    sendData(1_000, 2_500, 2);
    drainPongs();
    measureIdlePath(1_800);
    measureIdlePath(1_800);

    assertThat(sendData(5_000, 2_500, 1_800).utilization()).isGreaterThan(0.99);
  }

  @Test
  void oneLongIdleSampleDoesNotEnlargeTheWindow() throws Exception {
    measureIdlePath(100);
    measureIdlePath(1_000);

    assertThat(sendData(5_000, 625, 100).maxQueueMillis()).isLessThan(1_000);
  }

  private void drainPongs() throws IOException {
    while (!pongTimes.isEmpty()) {
      nowMillis = Math.max(nowMillis, (int) Math.ceil(pongTimes.remove()));
      window.recordPong(nowMillis);
    }
  }

  private void measureIdlePath(int roundTripMillis) throws IOException {
    window.recordPing(-roundTripMillis);
    window.recordPong(0);
  }

  private Measurement sendData(int durationMillis, double bytesPerMilli, int roundTripMillis)
      throws IOException {
    double busyMillis = 0;
    double maxQueueMillis = 0;
    for (int endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis++) {
      while (!pongTimes.isEmpty() && pongTimes.peek() <= nowMillis) {
        pongTimes.remove();
        window.recordPong(nowMillis);
      }
      while (window.hasSpace()) {
        busyUntilMillis = Math.max(busyUntilMillis, nowMillis) + PACKET_BYTES / bytesPerMilli;
        if (window.recordData(PACKET_BYTES)) {
          window.recordPing(nowMillis);
          pongTimes.add(busyUntilMillis + roundTripMillis);
        }
      }
      busyMillis += Math.max(0, Math.min(1, busyUntilMillis - nowMillis));
      maxQueueMillis = Math.max(maxQueueMillis, busyUntilMillis - nowMillis);
    }
    return new Measurement(busyMillis / durationMillis, maxQueueMillis);
  }
}
