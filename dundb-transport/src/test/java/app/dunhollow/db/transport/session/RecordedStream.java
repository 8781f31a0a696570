package app.dunhollow.db.transport.session;

import app.dunhollow.db.core.net.PeerStream;
import app.dunhollow.db.core.net.StreamListener;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;

/** One end of a stream, and its events. */
final class RecordedStream implements StreamListener {
  private static final int CHUNK_BYTES = 64 * 1024;

  final List<ByteString> messages = new ArrayList<>();
  final List<String> dialFailures = new ArrayList<>();
  PeerStream stream;
  ByteString opening;

  String closeReason;
  long receivedBytes;
  int stallCount;
  int suspicionCount;
  int writableEventCount;
  boolean connected;
  boolean suspected;
  boolean releasesMessages = true;
  private ByteString unsent = ByteString.EMPTY;

  /** Sends {@code bytes} in chunks, while the stream is writable. */
  void sendBulk(ByteString bytes) {
    unsent = unsent.concat(bytes);
    onWritable();
  }

  boolean isClosed() {
    return closeReason != null;
  }

  boolean isAnswered() {
    return !messages.isEmpty();
  }

  ByteString getReceived() {
    return ByteString.copyFrom(messages);
  }

  @Override
  public void onConnected() {
    connected = true;
  }

  @Override
  public void onDialFailed(String reason) {
    dialFailures.add(reason);
  }

  @Override
  public void onMessage(ByteString message) {
    messages.add(message);
    receivedBytes += message.size();
    if (releasesMessages) {
      stream.releaseBytes(message.size());
    }
  }

  @Override
  public void onWritable() {
    writableEventCount++;
    while (!unsent.isEmpty() && stream.isWritable()) {
      int length = Math.min(CHUNK_BYTES, unsent.size());
      stream.sendMessage(unsent.substring(0, length));
      unsent = unsent.substring(length);
    }
  }

  @Override
  public void onStallChanged(boolean stalled) {
    stallCount += stalled ? 1 : 0;
  }

  @Override
  public void onSuspicionChanged(boolean newSuspected) {
    suspected = newSuspected;
    suspicionCount += suspected ? 1 : 0;
  }

  @Override
  public void onClose(String reason) {
    closeReason = reason;
  }
}
