package app.dunhollow.db.replication.join;

import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.channel.Candidate;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.channel.ChannelHandler;
import app.dunhollow.db.replication.channel.ChannelTable;
import app.dunhollow.db.replication.proto.JoinRequest;
import app.dunhollow.db.replication.proto.SyncMessage;
import org.jspecify.annotations.Nullable;

/** A joiner's stream to one candidate donor, until that donor accepts. */
final class JoinAttempt implements ChannelHandler {
  private static final int MAX_REASON_LENGTH = 200;

  private final Joiner joiner;
  private final Channel channel;

  private boolean deferred;

  private String deferralReason = "";

  /** Dials {@code donor}, with the request in the first flight if there is one. */
  JoinAttempt(ChannelTable channels, Joiner joiner, Endpoint donor, @Nullable JoinRequest request) {

    this.joiner = joiner;

    SyncMessage opening =
        request == null
            ? SyncMessage.getDefaultInstance()
            : SyncMessage.newBuilder().setJoinRequest(request).build();
    channel =
        channels.dial(
            this,
            new Candidate(donor, request == null ? DialPriority.STANDBY : DialPriority.BULK),
            () -> opening);
  }

  Channel getChannel() {
    return channel;
  }

  JoinHedging.DonorState getState() {
    if (channel.hasDialFailed() && channel.isFleetOverloaded()) {
      return JoinHedging.DonorState.FLEET_OVERLOADED;
    }
    if (deferred || channel.hasDialFailed()) {
      return JoinHedging.DonorState.UNAVAILABLE;
    }
    return channel.isConnected()
        ? JoinHedging.DonorState.CONNECTED
        : JoinHedging.DonorState.CONNECTING;
  }

  /** Returns why the donor has not accepted the request. */
  String describeWait() {
    if (!channel.isConnected() || channel.isSuspected()) {
      return "is unreachable (" + channel.getDialFailure() + ")";
    }
    return deferralReason.isEmpty()
        ? "has not answered"
        : "has deferred the request (" + deferralReason + ")";
  }

  void sendRequest(JoinRequest request) {

    channel.sendMessage(SyncMessage.newBuilder().setJoinRequest(request));
  }

  @Override
  public void handleMessage(SyncMessage message) {
    if (message.hasJoinAccepted()) {
      joiner.handleAccepted(channel, message.getJoinAccepted());
    } else if (message.hasJoinDeferred()) {
      // A busy donor that names no other serves the request itself, or names one soon.
      deferred |=
          !message.getJoinDeferred().getBusy()
              || message.getJoinDeferred().getAlternativesCount() > 0;
      String reason = message.getJoinDeferred().getReason();
      deferralReason = reason.substring(0, Math.min(reason.length(), MAX_REASON_LENGTH));
      joiner.handleDeferred(channel.getPeer(), message.getJoinDeferred());
    }
  }

  @Override
  public void handleClose() {
    joiner.handleAttemptClosed(channel);
  }
}
