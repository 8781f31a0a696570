package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.transport.virtual.Impairments;
import app.dunhollow.db.transport.virtual.VirtualLink;
import io.micrometer.core.instrument.FunctionCounter;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Production devices at a one-core host whose threads are idle, and whose network is not. */
class CongestedHostTest {
  private static final int DEVICE_COUNT = 600;

  private final VirtualFleet fleet = new VirtualFleet(1);
  private final VirtualFleet.VirtualHost host = fleet.hosts.get(0);

  @Test
  void dialsWhoseAnswersAreLostAreRefusedAndStartNoStreamWhileAJoinPasses() {
    List<VirtualDevice> devices = foundGroups();
    long initialStreamCount = countServedStreams();

    for (VirtualDevice device : devices) {
      device.start();
      fleet.network.getLink(host.transport, device.transport).cut();
      fleet.scheduler.advanceTime(4);
    }

    assertThat(countServedStreams() - initialStreamCount).isLessThan(DEVICE_COUNT / 2);
    assertThat(countRefusals("reconnect")).isGreaterThan(DEVICE_COUNT / 3);
    assertThat(host.service.getHandshakeAdmission().isBusy()).isTrue();
    assertThat(host.service.isReady()).isFalse();
    long joinStartMillis = fleet.scheduler.getMonotonicMillis();
    devices.get(0).startJoiner().awaitWritable();
    assertThat(fleet.scheduler.getMonotonicMillis() - joinStartMillis).isLessThan(200);
    assertThat(countRefusals("join")).isZero();

    fleet.network.healAllLinks();
    fleet.scheduler.advanceTime(10_000);
    assertThat(devices).allMatch(device -> device.replica.getStatus().caughtUp());
    assertThat(host.readGauge("dundb.overdue.handshakes")).isZero();
    assertThat(host.service.isReady()).isTrue();
  }

  /** At the target's peak, a core of a host gets about 100 dials a second. */
  @ParameterizedTest
  @CsvSource({"0.05, 50, 1", "0.15, 125, 5", "0.05, 450, 10"})
  void lossyAndLongLinksCauseNoRefusal(double lossRate, int delayMillis, int dialIntervalMillis) {
    List<VirtualDevice> devices = foundGroups();
    Consumer<VirtualLink> impairLink =
        link -> {
          link.setImpairments(new Impairments(lossRate, 1, 0, 0));
          link.setDelayMillis(delayMillis);
        };

    for (VirtualDevice device : devices) {
      device.start();
      impairLink.accept(fleet.network.getLink(device.transport, host.transport));
      impairLink.accept(fleet.network.getLink(host.transport, device.transport));
      fleet.scheduler.advanceTime(dialIntervalMillis);
    }
    fleet.scheduler.advanceTime(3_000);

    assertThat(countRefusals("reconnect")).isZero();
    assertThat(devices.stream().filter(device -> device.replica.getStatus().caughtUp()))
        .hasSizeGreaterThan(DEVICE_COUNT * 9 / 10);
  }

  private List<VirtualDevice> foundGroups() {
    host.sessions.followPeerModes();
    List<VirtualDevice> devices = fleet.foundOfflineGroups(DEVICE_COUNT);
    fleet.waitUntil(() -> host.sessions.countSessions() == 0);
    return devices;
  }

  private long countServedStreams() {
    return host.meters.get("dundb.reconnect.latency").timer().count();
  }

  private double countRefusals(String label) {
    FunctionCounter counter =
        host.meters.get("dundb.admission.refusals").tag("class", label).functionCounter();
    return counter.count();
  }
}
