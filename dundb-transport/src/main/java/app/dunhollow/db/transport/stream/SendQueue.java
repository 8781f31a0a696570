package app.dunhollow.db.transport.stream;

import app.dunhollow.db.core.net.PeerStream;
import app.dunhollow.db.transport.wire.StreamFrame;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.LongAdder;

/**
 * The outgoing messages of one stream and its credit. A message starts only while credit is
 * positive, and then completes regardless, so a message may be larger than the window.
 */
final class SendQueue {

  private final Deque<ByteString> messages = new ArrayDeque<>(1);
  private final LongAdder machineBytes;
  private long creditBytes;
  private long queuedBytes;
  private int maxMessageBytes;
  private int headOffset;

  /** {@code machineBytes} follows {@link #getQueuedBytes}. */
  SendQueue(int windowBytes, int maxMessageBytes, LongAdder machineBytes) {
    this.machineBytes = machineBytes;
    this.creditBytes = windowBytes;
    this.maxMessageBytes = maxMessageBytes;
  }

  /** Queues {@code message} before all others. It consumes no credit. */
  void addOpeningMessage(ByteString message) {
    messages.addFirst(message);
    addQueuedBytes(ReceiveWindow.getCost(message.size()));
    creditBytes += ReceiveWindow.getCost(message.size());
  }

  void addMessage(ByteString message) {
    messages.add(message);
    addQueuedBytes(ReceiveWindow.getCost(message.size()));
  }

  void addCredit(long byteCount) {
    creditBytes += byteCount;
  }

  void liftMessageLimit() {
    maxMessageBytes = PeerStream.MAX_MESSAGE_BYTES;
  }

  boolean isEmpty() {
    return messages.isEmpty();
  }

  long getQueuedBytes() {
    return queuedBytes;
  }

  boolean isWritable(long limitBytes) {
    return queuedBytes < Math.min(creditBytes, limitBytes);
  }

  boolean hasFragment() {
    return !messages.isEmpty() && creditBytes > 0 && messages.getFirst().size() <= maxMessageBytes;
  }

  /** Moves at most {@code maxBytes} of the first message into {@code frame}. */
  void pollFragment(StreamFrame.Builder frame, int maxBytes) {
    ByteString message = messages.getFirst();
    int endOffset = Math.min(message.size(), headOffset + maxBytes);
    frame.setData(message.substring(headOffset, endOffset));
    headOffset = endOffset;
    if (endOffset == message.size()) {
      frame.setEndOfMessage(true);
      messages.removeFirst();
      headOffset = 0;
      addQueuedBytes(-ReceiveWindow.getCost(message.size()));
      creditBytes -= ReceiveWindow.getCost(message.size());
    }
  }

  void clear() {
    messages.clear();
    addQueuedBytes(-queuedBytes);
  }

  private void addQueuedBytes(long byteCount) {
    queuedBytes += byteCount;
    machineBytes.add(byteCount);
  }
}
