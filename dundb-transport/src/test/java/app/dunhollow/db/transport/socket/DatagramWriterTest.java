package app.dunhollow.db.transport.socket;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.DatagramChannel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class DatagramWriterTest {
  @Test
  void offloadGetsBatchesOfEqualSizesUntilTheClose() throws Exception {
    List<List<Integer>> expectedBatches =
        List.of(
            List.of(30),
            List.of(90, 90, 80),
            Collections.nCopies(SegmentationOffload.MAX_PACKET_COUNT, 80),
            List.of(80));
    List<byte[]> packets = expectedBatches.stream().flatMap(List::stream).map(byte[]::new).toList();
    List<List<Integer>> batches = new ArrayList<>();
    SegmentationOffload previous = DatagramWriter.offload;
    try (DatagramChannel socket =
        DatagramChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
      SegmentationOffload.installOffload(
          (sender, target, batch) ->
              sender.equals(socket)
                  && batches.add(batch.stream().map(packet -> packet.length).toList()));
      DatagramWriter writer = new DatagramWriter(socket);
      InetSocketAddress target = (InetSocketAddress) socket.getLocalAddress();

      writer.sendPackets(target, packets);
      writer.close();
      writer.sendPackets(target, packets);
    } finally {
      SegmentationOffload.installOffload(previous);
    }

    assertThat(batches).isEqualTo(expectedBatches);
  }
}
