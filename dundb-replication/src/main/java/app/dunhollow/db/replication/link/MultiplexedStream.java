package app.dunhollow.db.replication.link;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.link.wire.LinkSegment;
import com.google.protobuf.ByteString;
import java.net.ProtocolException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One stream. An opened stream is pending until it is bound to a connection, and ends with that
 * connection. Its {@link PeerLink} is the lock for all state, and runs all callbacks.
 */
final class MultiplexedStream implements PeerStream {
  private enum State {
    /** The opening message has not been queued (opener) or received (acceptor). */
    OPENING,
    OPEN,
    CLOSED
  }

  private final PeerLink link;
  private final long id;
  private final @Nullable Supplier<ByteString> openingMessage;
  private final SendQueue sendQueue;
  private final ReceiveWindow receiveWindow;
  private @Nullable MultiplexedConnection connection;
  private State state = State.OPENING;
  private boolean openSegmentDue;
  private boolean closeRequested;
  private boolean writableEventDue;

  /** Accessed only by callbacks. Null until an incoming stream is accepted, and after the close. */
  private @Nullable StreamListener listener;

  /** Creates a stream that this machine opens. */
  MultiplexedStream(
      PeerLink link, long id, Supplier<ByteString> openingMessage, StreamListener listener) {
    this.link = link;
    this.id = id;
    this.openingMessage = openingMessage;
    this.listener = listener;
    sendQueue =
        new SendQueue(ReceiveWindow.UNAUTHORIZED_WINDOW_BYTES, MAX_UNAUTHORIZED_MESSAGE_BYTES);
    receiveWindow = new ReceiveWindow(true);
  }

  /** Creates a stream that the peer has opened on {@code connection}. */
  MultiplexedStream(PeerLink link, long id, MultiplexedConnection connection) {
    this.link = link;
    this.id = id;
    this.openingMessage = null;
    this.connection = connection;
    sendQueue = new SendQueue(ReceiveWindow.WINDOW_BYTES, MAX_MESSAGE_BYTES);
    receiveWindow = new ReceiveWindow(false);
  }

  @Override
  public MachineId getPeer() {
    return link.getPeer();
  }

  @Override
  public void sendMessage(ByteString message) {
    if (message.size() > MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException(
          "Message has " + message.size() + " bytes, limit " + MAX_MESSAGE_BYTES);
    }
    synchronized (link) {
      if (state != State.CLOSED && !closeRequested) {
        sendQueue.addMessage(message);
        requestSend();
        writableEventDue |= !sendQueue.isWritable();
      }
    }
  }

  @Override
  public boolean hasUnsentData() {
    synchronized (link) {
      return !sendQueue.isEmpty() || (connection != null && connection.hasUnsentData());
    }
  }

  @Override
  public boolean isWritable() {
    synchronized (link) {
      boolean writable = canWrite();
      writableEventDue |= !writable;
      return writable;
    }
  }

  @Override
  public void releaseBytes(int byteCount) {
    synchronized (link) {
      receiveWindow.releaseMessage(byteCount);
      requestSend();
    }
  }

  @Override
  public void markAuthorized() {
    synchronized (link) {
      receiveWindow.markAuthorized();
      if (connection != null) {
        connection.markAuthorized();
      }
      requestSend();
    }
  }

  @Override
  public void close() {
    synchronized (link) {
      closeRequested = true;
      if (connection == null) {
        state = State.CLOSED;
        link.cancelPendingStream(this);
      }
      requestSend();
    }
  }

  long getId() {
    return id;
  }

  boolean isOpenedLocally() {
    return openingMessage != null;
  }

  /**
   * Calls the application's supplier, so the caller must not hold the lock. Closes the stream and
   * returns null if the message is too large.
   */
  @Nullable ByteString createOpeningMessage() {
    ByteString message = requireNonNull(openingMessage).get();
    if (message.size() <= MAX_UNAUTHORIZED_MESSAGE_BYTES) {
      return message;
    }
    closeAndNotify(
        "Opening message has "
            + message.size()
            + " bytes, limit "
            + MAX_UNAUTHORIZED_MESSAGE_BYTES);
    return null;
  }

  /** Binds a pending stream to {@code target}, whose first frame may have opened it already. */
  void bindConnection(MultiplexedConnection target, boolean openedByFirstFrame) {
    connection = target;
    notifyListener(StreamListener::onConnected);
    if (openedByFirstFrame) {
      state = State.OPEN;
      requestSend();
      notifyIfWritable();
    } else {
      link.runCallback(() -> sendOpeningMessage(target));
    }
  }

  boolean hasSegment() {
    return state == State.OPEN
        && (sendQueue.hasFragment()
            || receiveWindow.hasGrant()
            || (closeRequested && sendQueue.isEmpty()));
  }

  /** Returns the next segment, with at most {@code maxDataBytes}. Requires {@link #hasSegment}. */
  LinkSegment pollSegment(int maxDataBytes) {
    LinkSegment.Builder segment = LinkSegment.newBuilder().setStreamId(id).setOpen(openSegmentDue);
    openSegmentDue = false;
    if (sendQueue.hasFragment()) {
      sendQueue.pollFragment(segment, maxDataBytes);
    }
    if (receiveWindow.hasGrant()) {
      receiveWindow.pollGrant(segment);
    }
    if (closeRequested && sendQueue.isEmpty()) {
      segment.setClose(true);
      state = State.CLOSED;
    }
    notifyIfWritable();
    return segment.build();
  }

  void receiveSegment(LinkSegment segment) throws ProtocolException {
    if (!segment.getData().isEmpty() || segment.getEndOfMessage()) {
      ByteString message = receiveWindow.addFragment(segment);
      if (message != null) {
        receiveMessage(message);
      }
    }
    if (segment.getAuthorized()) {
      sendQueue.liftMessageLimit();
    }
    sendQueue.addCredit(Integer.toUnsignedLong(segment.getCredit()));
    requestSend();
    notifyIfWritable();
  }

  /** Closes the stream like {@link #close}, and reports {@code reason} to the local listener. */
  void closeAndNotify(String reason) {
    close();
    notifyClose(reason);
  }

  /** Ends the stream at once, without telling the peer. */
  void abort(String reason) {
    state = State.CLOSED;
    sendQueue.clear();
    notifyClose(reason);
  }

  void notifyListener(Consumer<StreamListener> event) {
    link.runCallback(
        () -> {
          if (listener != null) {
            event.accept(listener);
          }
        });
  }

  private void notifyClose(String reason) {
    notifyListener(
        target -> {
          listener = null;
          target.onClose(reason);
        });
  }

  private void sendOpeningMessage(MultiplexedConnection target) {
    ByteString message = createOpeningMessage();
    synchronized (link) {
      if (message == null) {
        target.removeStream(this);
      } else if (state == State.OPENING) {
        state = State.OPEN;
        openSegmentDue = true;
        sendQueue.addOpeningMessage(message);
        requestSend();
      }
    }
  }

  private void receiveMessage(ByteString message) {
    if (state == State.OPENING && !isOpenedLocally()) {
      state = State.OPEN;
      link.runCallback(() -> acceptStream(message));
      return;
    }
    receiveWindow.chargeMessage(message.size());
    if (closeRequested) {
      // Both ends may be closing with queued messages, and each needs credit from the other.
      receiveWindow.releaseMessage(message.size());
    } else {
      notifyListener(target -> target.onMessage(message));
    }
  }

  private void acceptStream(ByteString message) {
    try {
      PeerNetwork.StreamAcceptor acceptor = link.getContext().acceptor().get();
      listener = acceptor == null ? null : acceptor.acceptStream(this, message);
    } finally {
      if (listener == null) {
        close();
      }
    }
  }

  private boolean canWrite() {
    return state == State.OPEN && !closeRequested && sendQueue.isWritable();
  }

  private void notifyIfWritable() {
    if (writableEventDue && canWrite()) {
      writableEventDue = false;
      notifyListener(StreamListener::onWritable);
    }
  }

  private void requestSend() {
    if (connection != null && hasSegment()) {
      connection.requestSend(this);
    }
  }
}
