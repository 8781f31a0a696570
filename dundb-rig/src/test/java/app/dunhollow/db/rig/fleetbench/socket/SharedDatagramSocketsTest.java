package app.dunhollow.db.rig.fleetbench.socket;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.net.Address;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(OS.LINUX)
class SharedDatagramSocketsTest {
  private static final int FLOW_COUNT = 50;

  /** Without source addresses, the flows are those to a host on another machine. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void eachFlowHasItsOwnAddressAndGetsOnlyItsOwnAnswer(boolean hasSourceAddresses)
      throws IOException {
    List<CompletableFuture<byte[]>> answers =
        Stream.generate(CompletableFuture<byte[]>::new).limit(FLOW_COUNT).toList();
    Set<SocketAddress> sources = new HashSet<>();
    try (DatagramSocket host = new DatagramSocket(0, InetAddress.getLoopbackAddress());
        ShardLoop loop =
            new ShardLoop("test", failure -> answers.get(0).completeExceptionally(failure))) {
      host.setSoTimeout(30_000);
      Server server = Server.resolve(Address.parse("127.0.0.1:" + host.getLocalPort()));
      SharedDatagramSockets sockets = new SharedDatagramSockets(loop);
      for (int index = 0; index < FLOW_COUNT; index++) {
        int source = hasSourceAddresses ? server.selectSourceAddress(index) : 0;
        byte[] payload = {(byte) index};
        loop.getExternalExecutor()
            .execute(
                () ->
                    sockets
                        .openFlow(source, server, answers.get(payload[0])::complete)
                        .sendPacket(payload));
        DatagramPacket packet = new DatagramPacket(new byte[1], 1);
        host.receive(packet);
        sources.add(packet.getSocketAddress());
        host.send(packet);
      }

      assertThat(sources).hasSize(FLOW_COUNT);
      for (int index = 0; index < FLOW_COUNT; index++) {
        assertThat(answers.get(index))
            .succeedsWithin(Duration.ofSeconds(30))
            .isEqualTo(new byte[] {(byte) index});
      }
    }
  }

  /** Sockets that a storm of dials has left behind would deny TCP devices their descriptors. */
  @Test
  void socketsWithoutFlowsAreClosed() {
    CompletableFuture<Integer> finalSocketCount = new CompletableFuture<>();
    try (ShardLoop loop = new ShardLoop("test", finalSocketCount::completeExceptionally)) {
      Server server = Server.resolve(Address.parse("127.0.0.1:9"));
      SharedDatagramSockets sockets = new SharedDatagramSockets(loop);
      Supplier<Integer> openAndCloseFlows =
          () -> {
            List<Flow> flows =
                Stream.generate(() -> sockets.openFlow(0, server, packet -> {}))
                    .limit(FLOW_COUNT)
                    .toList();
            flows.subList(0, FLOW_COUNT - 10).forEach(Flow::close);
            loop.schedule(
                SharedDatagramSockets.REUSE_DELAY_MILLIS + 10,
                () -> finalSocketCount.complete(sockets.countSockets()));
            return sockets.countSockets();
          };

      assertThat(loop.submitTask(openAndCloseFlows).join()).isEqualTo(FLOW_COUNT);
      assertThat(finalSocketCount).succeedsWithin(Duration.ofSeconds(30)).isEqualTo(10);
    }
  }
}
