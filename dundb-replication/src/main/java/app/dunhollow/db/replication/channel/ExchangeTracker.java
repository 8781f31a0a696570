package app.dunhollow.db.replication.channel;

import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.replication.proto.Batch;
import app.dunhollow.db.replication.proto.SyncMessage;
import java.util.concurrent.TimeUnit;

/**
 * Proves how recent the batches of one stream are. A stream outlives pauses and cuts, so only a
 * batch that repeats the number of a request was certainly sent after that request.
 */
public final class ExchangeTracker {
  private final ChannelTable channels;
  private final Clock clock;
  private final ExchangeReplies replies;
  private long openingNumber;
  private long requestedNumber;
  private volatile long requestWallMillis;
  private long answeredNumber;
  private long batchWallMillis;

  ExchangeTracker(ChannelTable channels) {
    this.channels = channels;
    clock = channels.getState().getMachine().environment().clock();
    replies = new ExchangeReplies(clock);
    requestWallMillis = clock.getWallMillis();
    batchWallMillis = requestWallMillis;
  }

  /** Creates the tracker of a new dial, all of whose answers follow the latest request. */
  static ExchangeTracker forDial(ChannelTable channels) {
    ExchangeTracker tracker = new ExchangeTracker(channels);
    tracker.requestedNumber = channels.getExchangeNumber();
    tracker.answeredNumber = tracker.requestedNumber;
    tracker.openingNumber = tracker.requestedNumber;
    return tracker;
  }

  /** Adds the latest request to an {@code opening} message that is about to be sent. Any thread. */
  SyncMessage addRequest(SyncMessage opening) {
    requestWallMillis = clock.getWallMillis();
    return opening.toBuilder().setExchangeNumber(channels.getExchangeNumber()).build();
  }

  public void sendPendingRequest(Channel channel) {
    if (Math.max(requestedNumber, answeredNumber) < channels.getExchangeNumber()) {
      requestedNumber = channels.getExchangeNumber();
      requestWallMillis = clock.getWallMillis();
      channel.sendMessage(SyncMessage.newBuilder().setExchangeNumber(requestedNumber));
    }
  }

  public void handleMessage(SyncMessage message) {
    replies.recordRequest(message.getExchangeNumber());
    if (message.hasBatch()) {
      Batch batch = message.getBatch();
      answeredNumber =
          Math.max(
              answeredNumber, Math.min(batch.getExchangeNumber(), channels.getExchangeNumber()));
      if (batch.getExchangeNumber() >= requestedNumber) {
        batchWallMillis =
            Math.min(
                clock.getWallMillis(),
                Math.max(
                    batchWallMillis,
                    requestWallMillis + TimeUnit.SECONDS.toMillis(batch.getExchangeAgeSeconds())));
      }
    }
  }

  public ExchangeReplies getReplies() {
    return replies;
  }

  /** Returns the number of this machine's latest request, on any stream. */
  public long getLatestNumber() {
    return channels.getExchangeNumber();
  }

  /** Returns the latest request that preceded this machine's dial, or 0 on an accepted stream. */
  public long getOpeningNumber() {
    return openingNumber;
  }

  public long getAnsweredNumber() {
    return answeredNumber;
  }

  /** Returns a lower bound, by this machine's clock, for when the peer sent its latest batch. */
  public long getBatchWallMillis() {
    return batchWallMillis;
  }
}
