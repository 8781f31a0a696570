package app.dunhollow.db.transport.socket;

import static app.dunhollow.db.transport.socket.DatagramDispatcher.MAX_PENDING_COUNT;
import static app.dunhollow.db.transport.socket.DatagramDispatcher.MIN_BACKLOG_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DatagramDispatcherTest {
  private final List<EmbeddedChannel> loopOwners =
      List.of(new EmbeddedChannel(), new EmbeddedChannel());
  private final DatagramDispatcher dispatcher =
      new DatagramDispatcher(loopOwners.stream().map(EmbeddedChannel::eventLoop).toList());
  private final List<String> handledNames = new ArrayList<>();

  @Test
  void onlyABacklogMovesToOtherLoopsAndEachSourceKeepsItsOrder() {
    dispatchDatagram(1, MIN_BACKLOG_COUNT - 1, "a1");
    dispatchDatagram(1, MIN_BACKLOG_COUNT, "a2");
    dispatchDatagram(2, MIN_BACKLOG_COUNT, "b1");
    dispatchDatagram(1, 1, "a3");
    dispatchDatagram(2, 1, "b2");
    assertThat(handledNames).containsExactly("a1");

    loopOwners.get(0).runPendingTasks();
    assertThat(handledNames).hasSize(3);
    loopOwners.get(1).runPendingTasks();
    dispatchDatagram(1, 1, "a4");

    assertThat(handledNames)
        .containsSubsequence("a1", "a2", "a3", "a4")
        .containsSubsequence("b1", "b2");
  }

  @Test
  void stalledLoopHoldsABoundedNumberOfDatagrams() {
    for (int index = 0; index < 2 * MAX_PENDING_COUNT; index++) {
      dispatchDatagram(1, MIN_BACKLOG_COUNT, "a");
    }
    loopOwners.forEach(EmbeddedChannel::runPendingTasks);

    assertThat(handledNames).hasSize(MAX_PENDING_COUNT);
  }

  private void dispatchDatagram(int port, int batchSize, String name) {
    dispatcher.dispatchDatagram(
        new InetSocketAddress(InetAddress.getLoopbackAddress(), port),
        batchSize,
        () -> handledNames.add(name));
  }
}
