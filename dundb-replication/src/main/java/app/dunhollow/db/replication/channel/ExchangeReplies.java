package app.dunhollow.db.replication.channel;

import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.replication.proto.Batch;
import java.util.concurrent.TimeUnit;

/**
 * Repeats the peer's latest exchange number in this side's batches; see {@link ExchangeTracker}.
 */
public final class ExchangeReplies {
  private final Clock clock;

  /** The first message of a peer is its request 0, unless it has another number. */
  private long peerNumber = -1;

  private long peerRequestMillis;
  private boolean replyOwed;

  public ExchangeReplies(Clock clock) {
    this.clock = clock;
  }

  /** Call with the {@code exchange_number} of each message. */
  public void recordRequest(long number) {
    if (number > peerNumber) {
      peerNumber = number;
      peerRequestMillis = clock.getMonotonicMillis();
      replyOwed = peerNumber > 0;
    }
  }

  public long getPeerNumber() {
    return Math.max(0, peerNumber);
  }

  public boolean isReplyOwed() {
    return replyOwed;
  }

  public void addReply(Batch.Builder batch) {
    if (replyOwed || (peerNumber >= 0 && batch.getEntriesCount() > 0)) {
      replyOwed = false;
      batch
          .setExchangeNumber(peerNumber)
          .setExchangeAgeSeconds(
              (int)
                  TimeUnit.MILLISECONDS.toSeconds(clock.getMonotonicMillis() - peerRequestMillis));
    }
  }
}
