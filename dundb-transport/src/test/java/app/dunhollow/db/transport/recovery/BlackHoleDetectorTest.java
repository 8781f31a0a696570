package app.dunhollow.db.transport.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.path.NetworkPath;
import app.dunhollow.db.transport.path.PathSet;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One session loses every large datagram to an address whose link is full, with a short queue. */
class BlackHoleDetectorTest {
  private static final long ROUND_TRIP_MICROS = 100_000;
  private static final int PACKETS_PER_ROUND = 50;

  private final Random random = new Random(1);
  private final SharedBottlenecks bottlenecks = new SharedBottlenecks();
  private final NetworkPath path = new PathSet(true, random).getPath(new SchoolChannel());

  @ParameterizedTest
  @CsvSource({"10, false", "0, true"})
  void reportsABlackHoleOnlyIfNoOtherSessionGetsLargeDatagramsThrough(
      int deliveredCount, boolean expected) {
    MachineId peer = Identity.generate(random).getId();
    BlackHoleDetector detector =
        new BlackHoleDetector(peer, bottlenecks, new RttEstimator(ROUND_TRIP_MICROS), 0);
    for (int count = 0; count < 20; count++) {
      bottlenecks.addTransfer("school");
    }

    for (long micros = 0; micros < 10_000_000; micros += ROUND_TRIP_MICROS) {
      SentPacket packet =
          new SentPacket(
              0, micros, PacketChannel.MAX_DATAGRAM_BYTES, path, 0, 1, false, 0, true, false);
      for (int index = 0; index < PACKETS_PER_ROUND; index++) {
        bottlenecks.recordSent("school", packet.byteCount(), micros);
        bottlenecks.recordOutcome(packet, index >= deliveredCount, micros + ROUND_TRIP_MICROS);
      }
      detector.recordLost(packet, micros + ROUND_TRIP_MICROS);
    }

    assertThat(detector.isBlackHole()).isEqualTo(expected);
  }

  private static final class SchoolChannel implements PacketChannel {
    @Override
    public void sendPacket(byte[] packet) {}

    @Override
    public boolean isReliable() {
      return false;
    }

    @Override
    public Object getRemoteHost() {
      return "school";
    }

    @Override
    public String getName() {
      return "school";
    }
  }
}
