package app.dunhollow.db.transport.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.transport.wire.Ack;
import org.junit.jupiter.api.Test;

class TrainMeterTest {
  @Test
  void jitterBetweenSmallPacketsDoesNotLowerTheRate() {
    TrainMeter meter = new TrainMeter();
    Ack.Builder ack = Ack.newBuilder();
    for (int number = 0; number < 3; number++) {
      meter.recordPacket(number, true, 100, number * 10_000L);
    }
    meter.addReport(ack);
    assertThat(ack.getTrainGapCount()).isZero();

    meter.recordPacket(3, true, 1_200, 30_000);
    meter.addReport(ack);

    assertThat(ack.getTrainBytesPerSecond()).isEqualTo(120_000);
  }
}
