package app.dunhollow.db.transport.socket;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.transport.packet.PacketChannel;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class PacketFramerTest {
  @Property(seed = "1", tries = 100)
  void yieldsTheSamePacketsWhereverTheStreamIsSplit(@ForAll long seed) throws Exception {
    Random random = new Random(seed);
    List<byte[]> expected = new ArrayList<>();
    ByteBuffer stream = ByteBuffer.allocate(100_000);
    for (int length : new int[] {0, 1, random.nextInt(2_000), PacketChannel.MAX_PACKET_BYTES, 0}) {
      byte[] packet = new byte[length];
      random.nextBytes(packet);
      expected.add(packet);
      PacketFramer.encodePacket(packet, stream);
    }

    PacketFramer framer = new PacketFramer();
    List<byte[]> actual = new ArrayList<>();
    for (int offset = 0; offset < stream.position(); ) {
      int count = Math.min(stream.position() - offset, random.nextInt(2 << random.nextInt(14)));
      ByteBuffer piece = ByteBuffer.wrap(stream.array(), offset, count);
      for (byte[] next = framer.readPacket(piece); next != null; next = framer.readPacket(piece)) {
        actual.add(next);
      }
      offset += count;
    }

    assertThat(actual).containsExactlyElementsOf(expected);
  }
}
