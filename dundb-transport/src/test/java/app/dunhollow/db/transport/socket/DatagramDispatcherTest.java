package app.dunhollow.db.transport.socket;

import static app.dunhollow.db.transport.socket.DatagramDispatcher.MAX_PENDING_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.runtime.VirtualScheduler;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DatagramDispatcherTest {
  private final List<EmbeddedChannel> loopOwners =
      List.of(new EmbeddedChannel(), new EmbeddedChannel());
  private final VirtualScheduler clock = new VirtualScheduler();
  private final DatagramDispatcher dispatcher =
      new DatagramDispatcher(loopOwners.stream().map(EmbeddedChannel::eventLoop).toList(), clock);
  private final List<String> handledNames = new ArrayList<>();

  @Test
  void onlyAHighRateMovesToOtherLoopsAndEachSourceKeepsItsOrder() {
    dispatchDatagram(1, "a1");
    exceedRate();
    dispatchDatagram(1, "a2");
    dispatchDatagram(2, "b1");
    clock.advanceTime(1_000);
    dispatchDatagram(1, "a3");
    dispatchDatagram(2, "b2");
    assertThat(handledNames).containsExactly("a1");

    loopOwners.get(0).runPendingTasks();
    assertThat(handledNames).hasSize(3);
    loopOwners.get(1).runPendingTasks();
    dispatchDatagram(1, "a4");

    assertThat(handledNames)
        .containsSubsequence("a1", "a2", "a3", "a4")
        .containsSubsequence("b1", "b2");
  }

  @Test
  void stalledLoopHoldsABoundedNumberOfDatagrams() {
    exceedRate();
    loopOwners.forEach(EmbeddedChannel::runPendingTasks);
    for (int index = 0; index < 2 * MAX_PENDING_COUNT; index++) {
      dispatchDatagram(1, "a");
    }
    loopOwners.forEach(EmbeddedChannel::runPendingTasks);

    assertThat(handledNames).hasSize(MAX_PENDING_COUNT);
  }

  private void exceedRate() {
    for (int port = 0; port < 1_000; port++) {
      dispatcher.dispatchDatagram(new InetSocketAddress(port), () -> {});
    }
  }

  private void dispatchDatagram(int port, String name) {
    dispatcher.dispatchDatagram(
        new InetSocketAddress(InetAddress.getLoopbackAddress(), port),
        () -> handledNames.add(name));
  }
}
