package app.dunhollow.db.transport.session;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.id.Bytes;
import com.google.protobuf.ByteString;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rate and the losses of a transfer that follows an outage, in virtual time. */
class ResumptionTest {
  private static final long ROUND_TRIP_MILLIS = TestLink.WORST.getRoundTripMillis();

  @Test
  void outageDoesNotCountAsOneCongestionEventPerPacket() {
    SessionFixture fixture = TestLink.BROADBAND.createFixture(1);
    ByteString content = generateContent(1_500_000);
    fixture.serve(content);
    RecordedStream stream = fixture.request(fixture.client);
    fixture.waitUntil(() -> stream.receivedBytes > 300_000, 10_000);

    // The packets in flight still arrive.
    fixture.getLink(fixture.server, fixture.client).stallAfterBytes(0);
    healAfter(fixture, 145);

    fixture.waitUntil(
        () -> stream.receivedBytes == content.size(),
        2 * TestLink.BROADBAND.getTransferMillis(content.size()));
    assertThat(stream.getReceived().equals(content)).as("equal content").isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void retransmissionsAfterAnOutageHaveRepairSymbols(int seed) {
    SessionFixture fixture = TestLink.WORST.createFixture(seed);
    ByteString content = generateContent(200_000);
    fixture.serve(content);
    RecordedStream stream = fixture.request(fixture.client);
    fixture.scheduler.advanceTime(ROUND_TRIP_MILLIS * 3 / 2 + 100);

    fixture.virtualNetwork.isolateMachine(fixture.client.transport);
    healAfter(fixture, 2_000);

    long arrivedBytes = stream.stream.getArrivedBytes();
    fixture.waitUntil(() -> stream.stream.getArrivedBytes() > arrivedBytes + 60_000, 10_000);
    fixture.waitUntil(() -> stream.receivedBytes == content.size(), ROUND_TRIP_MILLIS / 2);
    assertThat(stream.getReceived().equals(content)).as("equal content").isTrue();
  }

  @Test
  void answersToUnvalidatedAddressesTakeNoShareOfTheUplink() {
    ByteString content = generateContent(200_000);
    long expectedMillis = TestLink.SATELLITE.createFixture(1).download(content);
    SessionFixture fixture = TestLink.SATELLITE.createFixture(1);
    fixture.serve(content);
    for (int index = 0; index < 20; index++) {
      TestPeer caller = fixture.addPeer();
      fixture.getLink(fixture.server, caller).cut();
      fixture.request(caller);
    }
    fixture.waitUntil(() -> fixture.server.accepted.size() == 20, 1_000);

    assertThat(fixture.download(content)).isLessThan(expectedMillis + 200);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void transferResumesAtHalfOfTheRateThatWasMeasuredAtTheSameAddress(boolean newAddress) {
    SessionFixture fixture = TestLink.WORST.createFixture(1);
    ByteString content = generateContent(400_000);
    fixture.download(content);
    fixture.scheduler.advanceTime(60_000);
    if (newAddress) {
      fixture.client.transport.setPublicHost("another address");
    }

    long transferMillis = fixture.download(content) - ROUND_TRIP_MILLIS;

    assertThat(transferMillis > 3 * TestLink.WORST.getTransferMillis(content.size()))
        .as("slow start: transferMillis=%d", transferMillis)
        .isEqualTo(newAddress);
  }

  private static void healAfter(SessionFixture fixture, long millis) {
    fixture.scheduler.advanceTime(millis);
    fixture.virtualNetwork.healAllLinks();
  }

  private static ByteString generateContent(int byteCount) {
    return Bytes.generateRandom(new Random(1), byteCount);
  }
}
