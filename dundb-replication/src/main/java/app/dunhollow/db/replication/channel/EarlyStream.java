package app.dunhollow.db.replication.channel;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.net.PeerStream;
import app.dunhollow.db.core.net.StreamListener;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.proto.SyncMessage;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A stream that is opened before its group's store exists. It keeps its events, which flow control
 * bounds, until the replica makes the same dial and adopts it. Thread-safe.
 */
public final class EarlyStream implements StreamListener {
  private final Candidate peer;
  private final ByteString firstMessage;
  private final List<Consumer<StreamListener>> pendingEvents = new ArrayList<>();
  private final PeerStream stream;
  private volatile Supplier<ByteString> openingMessage;
  private @Nullable StreamListener listener;

  /** Dials {@code peer}. The caller must call {@link #closeIfUnused} afterward. */
  public EarlyStream(Machine machine, GroupId groupId, Candidate peer, SyncMessage message) {
    this.peer = peer;
    firstMessage =
        OpeningMessage.encode(
            groupId, message.toBuilder().setFeatures(machine.features().bits()).build());
    openingMessage = () -> firstMessage;
    stream =
        machine
            .network()
            .openStream(peer.endpoint(), peer.priority(), () -> openingMessage.get(), this);
  }

  public void closeIfUnused() {
    synchronized (this) {
      if (listener != null) {
        return;
      }
    }
    stream.close();
  }

  /** Returns the stream if it equals the one that these arguments would open, or else null. */
  @Nullable PeerStream adoptStream(
      Candidate dialed, Supplier<ByteString> dialedMessage, StreamListener newListener) {
    if (!dialed.equals(peer) || !dialedMessage.get().equals(firstMessage)) {
      return null;
    }
    openingMessage = dialedMessage;
    synchronized (this) {
      listener = newListener;
      pendingEvents.forEach(event -> event.accept(newListener));
      pendingEvents.clear();
    }
    return stream;
  }

  @Override
  public void onConnected() {
    forwardEvent(StreamListener::onConnected);
  }

  @Override
  public void onDialFailed(String reason) {
    forwardEvent(target -> target.onDialFailed(reason));
  }

  @Override
  public void onMessage(ByteString message) {
    forwardEvent(target -> target.onMessage(message));
  }

  @Override
  public void onWritable() {
    forwardEvent(StreamListener::onWritable);
  }

  @Override
  public void onStallChanged(boolean stalled) {
    forwardEvent(target -> target.onStallChanged(stalled));
  }

  @Override
  public void onSuspicionChanged(boolean suspected) {
    forwardEvent(target -> target.onSuspicionChanged(suspected));
  }

  @Override
  public void onClose(String reason) {
    forwardEvent(target -> target.onClose(reason));
  }

  private synchronized void forwardEvent(Consumer<StreamListener> event) {
    if (listener == null) {
      pendingEvents.add(event);
    } else {
      event.accept(listener);
    }
  }
}
