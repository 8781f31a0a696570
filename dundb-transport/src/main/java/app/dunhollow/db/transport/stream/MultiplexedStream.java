package app.dunhollow.db.transport.stream;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.PeerNetwork;
import app.dunhollow.db.core.net.PeerStream;
import app.dunhollow.db.core.net.StreamListener;
import app.dunhollow.db.transport.wire.StreamFrame;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import java.net.ProtocolException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One stream. An opened stream is pending until it is bound to a session, and ends with that. */
public final class MultiplexedStream implements PeerStream {
  private enum State {
    /** The opening message has not been queued (opener) or received (acceptor). */
    OPENING,
    OPEN,
    CLOSED
  }

  /** A stream is writable up to this many queued bytes, plus what the session sends soon. */
  private static final int WRITABLE_BYTES = 256 * 1024;

  /** Each {@link StreamListener#onWritable} wakes a thread, so it announces this much space. */
  private static final int WRITABLE_STEP_BYTES = 128 * 1024;

  private final PeerContext peer;
  private final @Nullable Supplier<ByteString> openingMessage;
  private final SendQueue sendQueue;
  private final ReceiveWindow receiveWindow;
  private @Nullable StreamMultiplexer multiplexer;
  private Runnable onCancelled = () -> {};
  private long id;
  private long receivedBytes;
  private State state = State.OPENING;
  private boolean bulk;
  private boolean openFrameDue;
  private boolean closeRequested;
  private boolean writableEventDue;
  private boolean lowPriorityEventDue;

  /** Accessed only by callbacks. Null until an incoming stream is accepted, and after the close. */
  private @Nullable StreamListener listener;

  /** Creates a pending stream that this machine opens. */
  public MultiplexedStream(
      PeerContext peer, Supplier<ByteString> openingMessage, StreamListener listener) {
    this.peer = peer;
    this.openingMessage = openingMessage;
    this.listener = listener;
    sendQueue =
        new SendQueue(
            ReceiveWindow.UNAUTHORIZED_WINDOW_BYTES,
            MAX_UNAUTHORIZED_MESSAGE_BYTES,
            peer.unsentBytes());
    receiveWindow = new ReceiveWindow(true);
  }

  /** Creates a stream that the peer has opened. */
  MultiplexedStream(PeerContext peer, long id, StreamMultiplexer multiplexer) {
    this.peer = peer;
    this.id = id;
    this.multiplexer = multiplexer;
    openingMessage = null;
    sendQueue = new SendQueue(ReceiveWindow.WINDOW_BYTES, MAX_MESSAGE_BYTES, peer.unsentBytes());
    receiveWindow = new ReceiveWindow(false);
  }

  @Override
  public MachineId getPeer() {
    return peer.id();
  }

  @Override
  public void sendMessage(ByteString message) {
    if (message.size() > MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException(
          "Message has " + message.size() + " bytes, limit " + MAX_MESSAGE_BYTES);
    }
    synchronized (peer) {
      if (state != State.CLOSED && !closeRequested) {
        sendQueue.addMessage(message);
        requestSend();
        writableEventDue |= !hasSpace(0);
      }
    }
  }

  @Override
  public boolean hasUnsentData() {
    synchronized (peer) {
      return !sendQueue.isEmpty() || (multiplexer != null && multiplexer.hasSegment());
    }
  }

  @Override
  public boolean isWritable() {
    synchronized (peer) {
      boolean writable = hasSpace(0);
      writableEventDue |= !writable;
      return writable;
    }
  }

  @Override
  public boolean isWritableAtLowPriority() {
    synchronized (peer) {
      boolean writable = hasShortQueue();
      lowPriorityEventDue |= !writable;
      return writable;
    }
  }

  @Override
  public long getArrivedBytes() {
    synchronized (peer) {
      return receivedBytes + (multiplexer == null ? 0 : multiplexer.getOutOfOrderBytes());
    }
  }

  @Override
  public long getRoundTripMillis() {
    synchronized (peer) {
      return multiplexer == null ? Integer.MAX_VALUE : multiplexer.getRoundTripMicros() / 1_000;
    }
  }

  @Override
  public boolean isResumable() {
    synchronized (peer) {
      return multiplexer != null && multiplexer.isResumable();
    }
  }

  @Override
  public boolean isCongested() {
    synchronized (peer) {
      return multiplexer != null && multiplexer.isCongested();
    }
  }

  @Override
  public @Nullable Object getPublicAddressKey() {
    synchronized (peer) {
      return multiplexer == null ? null : multiplexer.getPublicAddressKey();
    }
  }

  @Override
  public void releaseBytes(int byteCount) {
    synchronized (peer) {
      receiveWindow.releaseMessage(byteCount);
      requestSend();
    }
  }

  @Override
  public void markBulk() {
    synchronized (peer) {
      bulk = true;
    }
  }

  @Override
  public void markAuthorized() {
    synchronized (peer) {
      receiveWindow.markAuthorized();
      if (multiplexer != null) {
        multiplexer.markAuthorized();
      }
      requestSend();
    }
  }

  @Override
  public void close() {
    synchronized (peer) {
      closeRequested = true;
      if (multiplexer == null && state != State.CLOSED) {
        state = State.CLOSED;
        sendQueue.clear();
        onCancelled.run();
      } else if (multiplexer != null) {
        multiplexer.discardIfSuspected(this);
      }
      requestSend();
    }
  }

  /** Sets what runs if this stream is closed while it is pending. */
  public void setCancellationHandler(Runnable handler) {
    onCancelled = handler;
  }

  public ByteString createOpeningMessage() {
    return requireNonNull(openingMessage).get();
  }

  /** Ends the stream at once, without telling the peer. */
  public void abort(String reason) {
    state = State.CLOSED;
    sendQueue.clear();
    notifyListener(
        target -> {
          listener = null;
          target.onClose(reason);
        });
  }

  public void notifyListener(Consumer<StreamListener> event) {
    peer.callbacks()
        .execute(
            () -> {
              if (listener != null) {
                event.accept(listener);
              }
            });
  }

  boolean isBulk() {
    return bulk;
  }

  long getId() {
    return id;
  }

  long getQueuedBytes() {
    return sendQueue.getQueuedBytes();
  }

  /** Binds a pending stream. {@code opening} is null if the handshake has carried it. */
  void bind(StreamMultiplexer target, long streamId, @Nullable ByteString opening) {
    multiplexer = target;
    id = streamId;
    onCancelled = () -> {};
    state = State.OPEN;
    if (opening != null) {
      openFrameDue = true;
      sendQueue.addOpeningMessage(opening);
    }
    notifyListener(StreamListener::onConnected);
    requestSend();
    notifyIfWritable();
  }

  boolean hasFrame() {
    return state == State.OPEN
        && (sendQueue.hasFragment()
            || receiveWindow.hasGrant()
            || (closeRequested && sendQueue.isEmpty()));
  }

  /** Returns the next frame, with at most {@code maxBytes}. Requires {@link #hasFrame}. */
  StreamFrame pollFrame(int maxBytes) {
    StreamFrame.Builder frame = StreamFrame.newBuilder().setStreamId(id).setOpen(openFrameDue);
    // The id with its tag, the data's tag and length, and the flags of the last fragment.
    int overheadBytes = CodedOutputStream.computeUInt64SizeNoTag(id) + (openFrameDue ? 10 : 8);
    openFrameDue = false;
    if (receiveWindow.hasGrant() && !frame.getOpen()) {
      receiveWindow.pollGrant(frame);
    } else if (sendQueue.hasFragment()) {
      sendQueue.pollFragment(frame, maxBytes - overheadBytes);
    }
    if (closeRequested && sendQueue.isEmpty()) {
      frame.setClose(true);
      state = State.CLOSED;
    }
    notifyIfWritable();
    return frame.build();
  }

  void receiveFrame(StreamFrame frame) throws ProtocolException {
    if (!frame.getData().isEmpty() || frame.getEndOfMessage()) {
      receivedBytes += frame.getData().size();
      ByteString message = receiveWindow.addFragment(frame);
      if (message != null) {
        receiveMessage(message);
      }
    }
    if (frame.getAuthorized()) {
      sendQueue.liftMessageLimit();
    }
    sendQueue.addCredit(Integer.toUnsignedLong(frame.getCredit()));
    requestSend();
    notifyIfWritable();
  }

  private void receiveMessage(ByteString message) {
    if (state == State.OPENING) {
      state = State.OPEN;
      peer.callbacks().execute(() -> acceptStream(message));
      requireNonNull(multiplexer).reportSessionState(this);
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
      PeerNetwork.StreamAcceptor acceptor = peer.acceptor().get();
      listener = acceptor == null ? null : acceptor.acceptStream(this, message);
    } finally {
      if (listener == null) {
        close();
      }
    }
  }

  private boolean hasSpace(int byteCount) {
    return state == State.OPEN
        && !closeRequested
        && sendQueue.isWritable(
            WRITABLE_BYTES + requireNonNull(multiplexer).getLookaheadBytes() - byteCount);
  }

  /** Returns whether the session sends all queued bytes within half a round trip. */
  private boolean hasShortQueue() {
    return hasSpace(0)
        && sendQueue.getQueuedBytes() <= requireNonNull(multiplexer).getLookaheadBytes() / 4;
  }

  private void notifyIfWritable() {
    boolean writable = writableEventDue && hasSpace(WRITABLE_STEP_BYTES);
    boolean writableAtLowPriority = lowPriorityEventDue && hasShortQueue();
    if (writable || writableAtLowPriority) {
      writableEventDue &= !writable;
      lowPriorityEventDue &= !writableAtLowPriority;
      notifyListener(StreamListener::onWritable);
    }
  }

  private void requestSend() {
    if (multiplexer != null && hasFrame()) {
      multiplexer.requestSend(this);
    }
  }
}
