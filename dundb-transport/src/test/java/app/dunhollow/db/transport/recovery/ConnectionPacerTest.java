package app.dunhollow.db.transport.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A train on a path of 600 ms, and what may leave in the 250 ms after its answer. */
class ConnectionPacerTest {
  private static final int PACKET_BYTES = 1_200;
  private static final long ROUND_TRIP_MICROS = 600_000;
  private static final int MAX_PACKET_COUNT = 250;

  private final ConnectionPacer pacer = new ConnectionPacer(new RttEstimator(ROUND_TRIP_MICROS));
  private long nowMicros = 10_000_000;

  @Test
  void truncatedTrainSetsTheRate() {
    acknowledgePackets(sendTrain().subList(0, 5), 1, 20_000);

    // 0.85 of one packet in 20 ms.
    assertThat(countAllowedPackets()).isBetween(10, 12);
  }

  @Test
  void wholeTrainEndsThePacing() {
    acknowledgePackets(sendTrain(), 1, 20_000);

    assertThat(countAllowedPackets()).isEqualTo(MAX_PACKET_COUNT);
  }

  @Test
  void lossOnAFastLinkEndsThePacing() {
    acknowledgePackets(sendTrain().subList(0, 4), 4, 0);

    assertThat(countAllowedPackets()).isEqualTo(MAX_PACKET_COUNT);
  }

  @Test
  void lostTrainLimitsTheRateToOneMegabitUntilTheNext() {
    acknowledgePackets(sendTrain().subList(0, 1), 1, 0);
    assertThat(countAllowedPackets()).isBetween(22, 24);
    nowMicros += ROUND_TRIP_MICROS;

    acknowledgePackets(sendTrain(), 5, 0);

    assertThat(countAllowedPackets()).isEqualTo(MAX_PACKET_COUNT);
  }

  private List<SentPacket> sendTrain() {
    List<SentPacket> packets = new ArrayList<>();
    while (pacer.canSend(nowMicros)) {
      pacer.recordSent(PACKET_BYTES, false, nowMicros);
      packets.add(
          new SentPacket(
              packets.size(), nowMicros, PACKET_BYTES, null, 0, 1, false, 0, false, false));
    }
    return packets;
  }

  private void acknowledgePackets(List<SentPacket> packets, int packetsPerAck, long gapMicros) {
    nowMicros += ROUND_TRIP_MICROS;
    for (int index = 0; index < packets.size(); index += packetsPerAck) {
      pacer.recordAck(
          packets.subList(index, Math.min(index + packetsPerAck, packets.size())), nowMicros);
      nowMicros += gapMicros;
    }
  }

  private int countAllowedPackets() {
    int packetCount = 0;
    for (int millis = 0; millis < MAX_PACKET_COUNT; millis++, nowMicros += 1_000) {
      if (pacer.canSend(nowMicros)) {
        pacer.recordSent(PACKET_BYTES, true, nowMicros);
        packetCount++;
      }
    }
    return packetCount;
  }
}
