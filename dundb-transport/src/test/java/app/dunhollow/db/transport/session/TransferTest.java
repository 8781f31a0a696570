package app.dunhollow.db.transport.session;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.id.Bytes;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Whole transfers over impaired links. */
class TransferTest {
  private static final ByteString CONTENT = Bytes.generateRandom(new Random(1), 300_000);

  @ParameterizedTest
  @EnumSource
  void contentArrivesUnchangedInBothDirections(TestLink link) {
    for (int seed = 0; seed < 3; seed++) {
      SessionFixture fixture = link.createFixture(seed);
      fixture.serve(CONTENT);
      RecordedStream stream = fixture.request(fixture.client);
      stream.sendBulk(CONTENT);

      fixture.waitUntil(
          () ->
              stream.receivedBytes == CONTENT.size()
                  && fixture.server.accepted.get(0).receivedBytes == CONTENT.size(),
          600_000);

      assertThat(fixture.server.accepted).hasSize(1);
      assertThat(List.of(stream, fixture.server.accepted.get(0)))
          .allMatch(end -> end.getReceived().equals(CONTENT));
    }
  }

  @ParameterizedTest
  @CsvSource({"35000, 1", "300000, 2"})
  void lossCostsNoRoundTrip(int byteCount, int roundTripCount) {
    for (int seed = 0; seed < 20; seed++) {
      long millis = TestLink.WORST.createFixture(seed).download(CONTENT.substring(0, byteCount));

      assertThat(millis / TestLink.WORST.getRoundTripMillis())
          .as("seed %d", seed)
          .isEqualTo(roundTripCount);
    }
  }

  @Test
  void burstsOfLossRarelyCostRoundTrip() {
    long lateCount =
        LongStream.range(0, 40)
            .map(seed -> TestLink.BURSTY.createFixture(seed).download(CONTENT))
            .filter(millis -> millis > 2.75 * TestLink.BURSTY.getRoundTripMillis())
            .count();

    assertThat(lateCount).isLessThanOrEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "14, 0", "14, 2", "1000, 0", "1000, 2", "20, 60"})
  void transferMovesToTcpWhenDatagramsAreBlocked(int upstreamCount, int downstreamCount) {
    SessionFixture fixture = TestLink.SATELLITE.createFixture(1);
    fixture.getLink(fixture.client, fixture.server).blockDatagramsAfter(upstreamCount);
    fixture.getLink(fixture.server, fixture.client).blockDatagramsAfter(downstreamCount);

    long millis = fixture.download(CONTENT);

    assertThat(fixture.server.accepted).hasSize(1);
    assertThat(millis / TestLink.SATELLITE.getRoundTripMillis())
        .isLessThanOrEqualTo(downstreamCount > 40 ? 5 : 3);
  }
}
