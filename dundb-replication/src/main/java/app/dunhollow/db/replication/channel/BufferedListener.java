package app.dunhollow.db.replication.channel;

import app.dunhollow.db.core.net.StreamListener;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the events of a stream, which its flow control bounds, until the group's replica exists.
 * Thread-safe.
 */
public final class BufferedListener implements StreamListener {
  private final List<Consumer<StreamListener>> pendingEvents = new ArrayList<>();
  private @Nullable StreamListener listener;
  private volatile boolean closed;

  /** Passes the earlier and all later events to {@code target}. */
  public synchronized void setTarget(StreamListener target) {
    listener = target;
    pendingEvents.forEach(event -> event.accept(target));
    pendingEvents.clear();
  }

  public boolean isClosed() {
    return closed;
  }

  synchronized boolean hasTarget() {
    return listener != null;
  }

  @Override
  public void onConfirmed() {
    forwardEvent(StreamListener::onConfirmed);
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
    closed = true;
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
