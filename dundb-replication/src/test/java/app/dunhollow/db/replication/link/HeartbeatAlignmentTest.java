package app.dunhollow.db.replication.link;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.net.VirtualLink;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeartbeatAlignmentTest extends LinkFixture {
  private final List<LinkMachine> devices = new ArrayList<>();

  @Test
  void heartbeatsOfManyPeersArriveTogether() {
    connectDevices(40);
    scheduler.advanceTime(12_000);

    long firstArrivalMillis = awaitHeartbeat(devices.get(0));
    for (LinkMachine device : devices) {
      assertThat(Math.IEEEremainder((double) (awaitHeartbeat(device) - firstArrivalMillis), 250))
          .isBetween(-4.0, 4.0);
    }
    assertThat(server.accepted).hasSize(40).noneMatch(RecordingListener::isClosed);
  }

  @Test
  void oneWayCutsOfAlignedPeersAreDetectedInTime() {
    connectDevices(40);
    scheduler.advanceTime(12_000);

    devices.forEach(device -> network.getLink(device.transport, server.transport).cut());

    assertWithin(2_500, () -> server.accepted.stream().allMatch(RecordingListener::isClosed));
  }

  @Test
  void requestsEndIfThePeersFollowTwoMachines() {
    connectDevices(40);
    LinkMachine otherServer = addMachine("other:1");
    devices.forEach(device -> device.openStream(otherServer));
    scheduler.advanceTime(40_000);
    VirtualLink link = network.getLink(server.transport, devices.get(0).transport);
    long byteCount = link.getByteCount();
    long frameCount = link.getFrameCount();

    scheduler.advanceTime(12_000);

    assertThat(link.getByteCount() - byteCount).isEqualTo(link.getFrameCount() - frameCount);
  }

  @Test
  void excessiveOrRepeatedAdvanceIsIgnored() {
    TickPhase phase = new TickPhase(scheduler, () -> 1);

    phase.requestAdvance(250);
    assertThat(phase.startPeriod(250)).isEqualTo(250);
    phase.requestAdvance(200);
    assertThat(phase.startPeriod(250)).isEqualTo(50);
    phase.requestAdvance(200);
    assertThat(phase.startPeriod(250)).isEqualTo(250);
  }

  @Test
  void lateTickKeepsThePhaseAndALongStallDoesNot() {
    TickPhase phase = new TickPhase(scheduler, () -> 1);

    scheduler.advanceTime(phase.startPeriod(250) + 10);
    assertThat(phase.startPeriod(250)).isEqualTo(240);
    scheduler.advanceTime(240 + 200);
    assertThat(phase.startPeriod(250)).isEqualTo(300);
    scheduler.advanceTime(2_000);
    assertThat(phase.startPeriod(250)).isEqualTo(250);
  }

  private void connectDevices(int deviceCount) {
    for (int index = 0; index < deviceCount; index++) {
      LinkMachine device = addMachine();
      network.getLink(device.transport, server.transport).setDelayMillis(50 + random.nextInt(850));
      device.openStream(server);
      devices.add(device);
      scheduler.advanceTime(random.nextInt(50));
    }
  }

  /** Waits until {@code device} sends a heartbeat, and returns the time of its arrival. */
  private long awaitHeartbeat(LinkMachine device) {
    VirtualLink link = network.getLink(device.transport, server.transport);
    long frameCount = link.getFrameCount();
    assertWithin(750, () -> link.getFrameCount() > frameCount);
    return scheduler.getMonotonicMillis() + link.getDelayMillis();
  }
}
