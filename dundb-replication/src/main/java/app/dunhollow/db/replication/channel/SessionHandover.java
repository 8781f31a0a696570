package app.dunhollow.db.replication.channel;

import app.dunhollow.db.core.net.PeerStream;
import app.dunhollow.db.replication.feature.FeatureSet;
import app.dunhollow.db.replication.proto.Batch;
import app.dunhollow.db.replication.proto.LogPosition;
import app.dunhollow.db.replication.proto.LogSummary;
import app.dunhollow.db.replication.proto.Route;
import app.dunhollow.db.replication.proto.SessionState;
import app.dunhollow.db.replication.proto.SyncMessage;
import org.jspecify.annotations.Nullable;

/**
 * A host's ordinary session with a device, as it passes between the engine and the head record.
 *
 * @param hostRoute the route that the host has announced
 * @param opening the message with which the device would open this session now
 * @param batch the batch with which it would follow, or null if it has sent none
 * @param answered whether the device has received a state, and so expects no handshake
 * @param confirmed see {@code StreamListener.onConfirmed}
 * @param stalled see {@code StreamListener.onStallChanged}
 */
public record SessionHandover(
    PeerStream stream,
    Route hostRoute,
    SyncMessage opening,
    @Nullable Batch batch,
    boolean answered,
    boolean confirmed,
    boolean stalled) {

  /**
   * Returns the opening message of a device that holds {@code sentPrefix} of this host's log, and
   * whose own log this host has confirmed up to {@code confirmedPosition}.
   */
  public static SyncMessage createOpening(
      Route route,
      LogPosition sentPrefix,
      long confirmedPosition,
      FeatureSet features,
      long exchangeNumber) {
    SessionState.Builder state = SessionState.newBuilder().setRoute(route);
    // A passive session gets a summary when the device activates it.
    if (route.getActive()) {
      state.setSummary(
          LogSummary.newBuilder()
              .setCursor(sentPrefix)
              .setLogEnd(LogPosition.newBuilder().setPosition(confirmedPosition)));
    }
    return SyncMessage.newBuilder()
        .setState(state)
        .setFeatures(features.bits())
        .setExchangeNumber(exchangeNumber)
        .build();
  }
}
