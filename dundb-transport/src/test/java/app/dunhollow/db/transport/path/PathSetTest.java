package app.dunhollow.db.transport.path;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.wire.Packet;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PathSetTest {
  private record TestConnection(String getName, Object getRemoteHost) implements PacketChannel {
    @Override
    public void sendPacket(byte[] packet) {}

    @Override
    public boolean isReliable() {
      return true;
    }
  }

  private final PathSet paths = new PathSet(false, new Random(1));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void connectionWithALatePacketCarriesDataOnlyIfNoOtherCan(boolean inTurn) {
    NetworkPath timely = addConnection(1);
    NetworkPath delayed = addConnection(2);
    assertThat(selectPaths(inTurn)).contains(delayed);

    delayed.getWindow().markDelayed();
    assertThat(selectPaths(inTurn)).containsOnly(timely);

    delayed.getWindow().recordDelivery(100, 1_000, 1_000, 1_000);
    assertThat(selectPaths(inTurn)).contains(delayed);

    delayed.getWindow().markDelayed();
    paths.removePath(timely.getChannel());
    assertThat(selectPaths(inTurn)).containsOnly(delayed);
  }

  private NetworkPath addConnection(long packetNumber) {
    return paths.recordPacket(
        new TestConnection("connection-" + packetNumber, "peer"),
        packetNumber,
        Packet.getDefaultInstance(),
        100);
  }

  private List<NetworkPath> selectPaths(boolean inTurn) {
    return Stream.generate(() -> paths.findWritablePath(inTurn, () -> {})).limit(4).toList();
  }
}
