package app.dunhollow.db.transport.session;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RateLifetimeTest extends SlowLinkFixture {
  private static final int TRANSFER_BYTES = 60_000;

  @Test
  void laterTransferOnALongPathDoesNotOverflowAShortQueueAgain() {
    getLink(server, client).getBottleneck().setBytesPerSecond(125_000);
    getLink(server, client).getBottleneck().setQueueMillis(50);
    download(generateBytes(TRANSFER_BYTES));
    scheduler.advanceTime(12_000);

    assertThat(download(generateBytes(TRANSFER_BYTES))).isLessThan(ROUND_TRIP_MILLIS + 700);
  }
}
