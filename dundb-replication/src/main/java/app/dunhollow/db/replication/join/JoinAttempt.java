package app.dunhollow.db.replication.join;

import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.channel.Candidate;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.channel.ChannelHandler;
import app.dunhollow.db.replication.channel.ChannelTable;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.proto.JoinRequest;
import app.dunhollow.db.replication.proto.SyncMessage;
import org.jspecify.annotations.Nullable;

/** A joiner's stream to one candidate donor, until that donor accepts. */
final class JoinAttempt implements ChannelHandler {
  private static final int MAX_REASON_LENGTH = 200;

  private final EventLoop loop;
  private final Joiner joiner;
  private final Channel channel;
  private final long startMillis;
  private boolean requested;
  private boolean deferred;

  /** Whether the request is deferred for a reason that applies to every donor. */
  private boolean queued;

  private String deferralReason = "";

  /** When the request was on a connected stream; unknown until then. */
  private long awaitedSinceMillis = Long.MAX_VALUE;

  private long connectMillis = -1;

  /** Dials {@code donor}, with the request in the first flight if there is one. */
  JoinAttempt(
      EventLoop loop,
      ChannelTable channels,
      Joiner joiner,
      Endpoint donor,
      @Nullable JoinRequest request) {
    this.loop = loop;
    this.joiner = joiner;

    startMillis = loop.getNowMillis();
    requested = request != null;
    SyncMessage opening =
        request == null
            ? SyncMessage.getDefaultInstance()
            : SyncMessage.newBuilder().setJoinRequest(request).build();
    channel =
        channels.dial(
            this,
            new Candidate(donor, requested ? DialPriority.BULK : DialPriority.NORMAL),
            () -> opening);
  }

  Channel getChannel() {
    return channel;
  }

  /** Returns whether the donor is connected and has not been asked. */
  boolean isStandingBy() {
    return !requested && channel.isConnected();
  }

  /** Returns whether the request travels with a handshake that has not ended. */
  boolean isConnectingWithRequest() {
    return requested && !channel.isConnected() && !isUnavailable();
  }

  /** Returns when {@link #isAnswerExpected} first found the donor connected. */
  long getConnectedMillis() {
    return startMillis + connectMillis;
  }

  /** Returns whether the donor has refused the connection or deferred the request. */
  boolean isUnavailable() {
    return (deferred && !queued) || channel.hasDialFailed();
  }

  /**
   * Returns whether a connected donor has the request and its answer is not overdue. The time that
   * the connection took, about two round trips, scales the timeout to the link.
   */
  boolean isAnswerExpected() {
    if (!channel.isConnected()) {
      return false;
    }
    if (connectMillis < 0) {
      connectMillis = loop.getNowMillis() - startMillis;
    }
    if (!requested || deferred) {
      return queued && !channel.isStalled();
    }
    awaitedSinceMillis = Math.min(awaitedSinceMillis, loop.getNowMillis());
    return !loop.pollDeadline(
        awaitedSinceMillis
            + Joiner.HEDGE_DELAY_MILLIS
            + Math.min(connectMillis, TransferMonitor.STALL_TIMEOUT_MILLIS));
  }

  /** Returns why the donor has not accepted the request. */
  String describeWait() {
    if (!channel.isConnected() || channel.isSuspected()) {
      return "is unreachable (" + channel.getDialFailure() + ")";
    }
    return deferred ? "has deferred the request (" + deferralReason + ")" : "has not answered";
  }

  void sendRequest(JoinRequest request) {
    requested = true;
    channel.sendMessage(SyncMessage.newBuilder().setJoinRequest(request));
  }

  @Override
  public void handleMessage(SyncMessage message) {
    if (message.hasJoinAccepted()) {
      joiner.handleAccepted(channel, message.getJoinAccepted());
    } else if (message.hasJoinDeferred()) {
      deferred = true;
      queued = message.getJoinDeferred().getSharedUplink();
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
