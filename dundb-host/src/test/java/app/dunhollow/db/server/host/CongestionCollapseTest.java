package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Faults of a region whose hosts receive a limited rate of packets, behind a queue of seconds. */
class CongestionCollapseTest {
  /** 80,000 packets a second for each of nine hosts, and 275,000 connected devices. */
  private static final double PACKETS_PER_DEVICE_SECOND = 2.6;

  private static final long QUEUE_MILLIS = 4_000;

  private final VirtualRegion region = new VirtualRegion();

  @Test
  void regionRecoversDuringTheLossOfAZoneAndSurvivesItsReturn() {
    region.limitHosts(PACKETS_PER_DEVICE_SECOND, QUEUE_MILLIS);
    region.cutZone();
    region.runInterval(20_000);
    VirtualRegion.Interval withoutZone = region.runInterval(10_000);

    region.healLinks();

    assertRecovery();
    assertThat(withoutZone.getUnfinishedFraction()).isZero();
  }

  @Test
  void regionRecoversFromAnOutageOfAllDevices() {
    region.limitHosts(PACKETS_PER_DEVICE_SECOND, QUEUE_MILLIS);
    region.cutDevices();
    region.runInterval(20_000);

    region.healLinks();

    assertRecovery();
  }

  private void assertRecovery() {
    VirtualRegion.Interval heal = region.runInterval(10_000);
    VirtualRegion.Interval later = region.runInterval(10_000);
    assertThat(later.packetsPerDeviceSecond()).isLessThan(PACKETS_PER_DEVICE_SECOND / 2);
    region.runInterval(VirtualRegion.TIMEOUT_MILLIS);

    assertThat(heal.getPercentileMillis(99)).isLessThan(10_000);
    assertThat(later.getPercentileMillis(95)).isLessThan(2_000);
  }
}
