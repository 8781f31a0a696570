package app.dunhollow.db.transport.session;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.transport.virtual.Impairments;
import app.dunhollow.db.transport.virtual.VirtualLink;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Paths that answer every ping, but drop large datagrams, reorder or change their delay. */
class DegradedPathTest {
  private final SessionFixture fixture = TestLink.BROADBAND.createFixture(1);
  private final VirtualLink downlink = fixture.getLink(fixture.server, fixture.client);
  private final VirtualLink uplink = fixture.getLink(fixture.client, fixture.server);

  @Test
  void reorderingDoesNotCollapseTheRate() {
    for (VirtualLink link : List.of(downlink, uplink)) {
      link.setImpairments(new Impairments(0, 1, 0, 0.5));
      link.setMaxReorderingMillis(100);
    }

    assertThat(fixture.download(Bytes.wrap(new byte[2_000_000]))).isLessThan(10_000);
  }

  @Test
  void rateRecoversAfterTheDelayHasRisen() {
    downlink.setImpairments(new Impairments(0.01, 1, 0, 0));
    RecordedStream receiver = fixture.client.open(fixture.server);
    fixture.waitUntil(() -> !fixture.server.accepted.isEmpty(), 10_000);

    for (int index = 0; index < 360; index++) {
      if (index == 40) {
        fixture.virtualNetwork.setDelayMillis(
            fixture.client.transport, fixture.server.transport, 600);
      }
      fixture.server.accepted.get(0).stream.sendMessage(Bytes.wrap(new byte[10_000]));
      fixture.scheduler.advanceTime(250);
    }

    fixture.waitUntil(() -> receiver.receivedBytes == 3_600_000, 10_000);
  }

  @Test
  void smallMessagesDoNotKeepTheRoundTripOfAnEarlierPath() {
    RecordedStream sender = fixture.client.open(fixture.server);
    fixture.scheduler.advanceTime(1_000);
    RecordedStream receiver = fixture.server.accepted.get(0);
    for (int index = 0; index < 140; index++) {
      if (index == 80) {
        fixture.virtualNetwork.setDelayMillis(
            fixture.client.transport, fixture.server.transport, 900);
      }
      sender.stream.sendMessage(Bytes.wrap(new byte[700]));
      receiver.stream.sendMessage(Bytes.wrap(new byte[30]));
      fixture.scheduler.advanceTime(100);
    }

    sender.stream.sendMessage(Bytes.wrap(new byte[130_000]));

    fixture.waitUntil(() -> receiver.receivedBytes >= 140 * 700 + 130_000, 3_000);
  }
}
