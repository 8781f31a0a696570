package app.dunhollow.db.transport.session;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.transport.virtual.Bottleneck;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SharedAddressTest {
  private static final int TRANSFER_BYTES = 500_000;

  /** 40 transfers fill the link for 1.1 s, and with equal shares none would end before 1 s. */
  @Test
  void transfersToOneAddressEndInTurn() {
    SessionFixture fixture = new SessionFixture(1);
    fixture.server.network.followPeerModes();
    fixture.serve(Bytes.generateRandom(fixture.random, TRANSFER_BYTES));
    Bottleneck uplink = new Bottleneck();
    uplink.setBytesPerSecond(150_000_000 / 8);
    uplink.setQueueMillis(100);
    List<RecordedStream> streams = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      var peer = fixture.addPeer();
      peer.transport.setPublicHost("school");
      fixture.getLink(fixture.server, peer).getBottleneck().setBytesPerSecond(20_000_000 / 8);
      fixture.getLink(fixture.server, peer).addBottleneck(uplink);
      streams.add(fixture.request(peer));
    }

    fixture.scheduler.runUntil(() -> false, 900);
    assertThat(streams)
        .filteredOn(stream -> stream.receivedBytes == TRANSFER_BYTES)
        .hasSizeGreaterThan(12);
    fixture.scheduler.runUntil(() -> false, 1_100);
    assertThat(streams).allMatch(stream -> stream.receivedBytes == TRANSFER_BYTES);
  }
}
