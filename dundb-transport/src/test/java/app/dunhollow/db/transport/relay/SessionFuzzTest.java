package app.dunhollow.db.transport.relay;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.socket.BufferBudget;
import app.dunhollow.db.transport.socket.PacketSocket;
import app.dunhollow.db.transport.socket.SocketServer;
import com.google.protobuf.ByteString;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

/** A Jazzer target for the bytes that a machine receives from its relay. */
public class SessionFuzzTest {
  public static void fuzzerTestOneInput(byte[] input) {
    EmbeddedChannel channel = new EmbeddedChannel();
    PacketSocket socket =
        SocketServer.createAcceptedSocket(channel, new BufferBudget(Long.MAX_VALUE));
    Set<PacketChannel> openStreams = new HashSet<>();
    List<String> closeReasons = new ArrayList<>();
    RelaySession.startAtMachine(
        socket,
        stream -> {
          openStreams.add(stream);
          stream.setListener(new EchoListener(stream, openStreams));
        },
        closeReasons::add);

    channel.writeInbound(Unpooled.copiedBuffer(input));
    channel.finishAndReleaseAll();

    assertThat(closeReasons).hasSize(1);
    assertThat(openStreams).isEmpty();
  }

  @Property(seed = "1", tries = 300)
  void closesEveryStreamAfterArbitraryPackets(@ForAll("generatePackets") byte[] input) {
    fuzzerTestOneInput(input);
  }

  /** Data for two streams, credit, close, heartbeat, ping, pong and a truncated field. */
  @Provide
  Arbitrary<byte[]> generatePackets() {
    return Arbitraries.of(
            "0801120161",
            "08021200",
            "080118ffffffff0f",
            "08012001",
            "2801",
            "3001",
            "3801",
            "127f")
        .map(packet -> "%08x%s".formatted(packet.length() / 2, packet))
        .list()
        .map(packets -> HexFormat.of().parseHex(String.join("", packets)));
  }

  private record EchoListener(PacketChannel stream, Set<PacketChannel> openStreams)
      implements PacketChannel.Listener {
    @Override
    public void onPacket(ByteString packet) {
      assertThat(openStreams).contains(stream);
      stream.sendPacket(packet, () -> {});
    }

    @Override
    public void onClose(String reason) {
      assertThat(openStreams.remove(stream)).isTrue();
    }
  }
}
