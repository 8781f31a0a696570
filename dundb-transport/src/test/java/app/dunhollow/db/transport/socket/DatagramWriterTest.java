package app.dunhollow.db.transport.socket;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.DatagramChannel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class DatagramWriterTest {
  @Test
  void offloadGetsBatchesOfEqualSizesUntilTheClose() throws Exception {
    List<List<Integer>> expectedBatches =
        List.of(
            List.of(30),
            List.of(90, 90, 80),
            Collections.nCopies(NativeDatagramSocket.MAX_SEND_COUNT, 80),
            List.of(80));
    List<byte[]> packets = expectedBatches.stream().flatMap(List::stream).map(byte[]::new).toList();
    List<List<Integer>> batches = new ArrayList<>();
    try (DatagramChannel socket =
        DatagramChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
      NativeDatagramSocket.installFactory(
          unused ->
              new NativeDatagramSocket() {
                @Override
                public void sendPackets(
                    InetSocketAddress target, @Nullable InetAddress source, List<byte[]> batch) {
                  batches.add(batch.stream().map(packet -> packet.length).toList());
                }

                @Override
                public List<Datagram> receiveDatagrams() {
                  return List.of();
                }
              });
      DatagramWriter writer = new DatagramWriter(socket);
      InetSocketAddress target = (InetSocketAddress) socket.getLocalAddress();

      writer.sendPackets(target, null, packets);
      writer.close();
      writer.sendPackets(target, null, packets);
    } finally {
      NativeDatagramSocket.installFactory(null);
    }

    assertThat(batches).isEqualTo(expectedBatches);
  }
}
