package app.dunhollow.db.server.host;

import app.dunhollow.db.core.net.PeerStream;
import app.dunhollow.db.core.net.StreamListener;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.channel.SessionHandover;
import app.dunhollow.db.replication.proto.Batch;
import app.dunhollow.db.replication.proto.Route;
import app.dunhollow.db.replication.proto.SyncMessage;
import com.google.protobuf.ByteString;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One accepted stream of a group. It runs each event on the group's executor, and passes it to the
 * stream's present owner: a {@link HeadSession}, or a channel of the engine.
 */
final class GroupStream implements StreamListener {
  private final HostedGroup group;
  private final PeerStream stream;
  private @Nullable HeadSession session;
  private @Nullable Channel channel;
  private boolean confirmed;
  private boolean stalled;
  private boolean suspected;

  GroupStream(HostedGroup group, PeerStream stream) {
    this.group = group;
    this.stream = stream;
  }

  PeerStream getStream() {
    return stream;
  }

  @Nullable HeadSession getSession() {
    return session;
  }

  /** Passes all further events to {@code newSession}, or discards them if that is null. */
  void setSession(@Nullable HeadSession newSession) {
    session = newSession;
    channel = null;
  }

  void setChannel(Channel newChannel) {
    session = null;
    channel = newChannel;
  }

  boolean isResponsive() {
    return confirmed && !stalled && !suspected;
  }

  /** Returns whether the peer of a {@link HeadSession} has stopped answering. */
  boolean isSuspected() {
    return suspected;
  }

  /** Returns whether the engine has closed this stream. */
  boolean isChannelClosed() {
    return channel != null && channel.isClosed();
  }

  SessionHandover createHandover(
      Route hostRoute, SyncMessage opening, @Nullable Batch batch, boolean answered) {
    return new SessionHandover(stream, hostRoute, opening, batch, answered, confirmed, stalled);
  }

  @Override
  public void onMessage(ByteString message) {
    queueEvent(
        target -> target.onMessage(message),
        headSession -> group.handleMessage(headSession, message, () -> passMessage(message)));
  }

  private void passMessage(ByteString message) {
    if (channel != null) {
      channel.onMessage(message);
    }
  }

  @Override
  public void onConfirmed() {
    queueEvent(
        target -> {
          confirmed = true;
          target.onConfirmed();
        },
        headSession -> {
          confirmed = true;
          group.handleLivenessChange();
        });
  }

  @Override
  public void onStallChanged(boolean newStalled) {
    queueEvent(
        target -> {
          stalled = newStalled;
          target.onStallChanged(newStalled);
        },
        headSession -> {
          stalled = newStalled;
          group.handleLivenessChange();
        });
  }

  @Override
  public void onSuspicionChanged(boolean newSuspected) {
    queueEvent(
        target -> {
          reportSuspicion(newSuspected);
          target.onSuspicionChanged(newSuspected);
        },
        headSession -> {
          reportSuspicion(newSuspected);
          suspected = newSuspected;
          if (suspected && !headSession.isJoining() && !stream.isResumable()) {
            group.closeSession(headSession);
          } else {
            group.handleLivenessChange();
          }
        });
  }

  /** Must precede the closing of this stream, which can end the peer's session. */
  private void reportSuspicion(boolean isSuspected) {
    if (isSuspected) {
      group.getPolicy().recordSuspicion(stream.getPeer());
    }
  }

  @Override
  public void onWritable() {
    queueEvent(Channel::onWritable, headSession -> {});
  }

  @Override
  public void onClose(String reason) {
    queueEvent(target -> target.onClose(reason), group::closeSession);
  }

  @Override
  public void onConnected() {}

  @Override
  public void onDialFailed(String reason) {}

  private void queueEvent(Consumer<Channel> engineEvent, Consumer<HeadSession> headEvent) {
    group.tryExecute(
        () -> {
          HeadSession headSession = session;
          if (headSession != null) {
            headEvent.accept(headSession);
          } else if (channel != null) {
            engineEvent.accept(channel);
          }
        });
  }
}
