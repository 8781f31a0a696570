package app.dunhollow.db.server.relay;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.net.PeerStream;
import app.dunhollow.db.core.net.StreamListener;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** One end of a stream, whose events a test thread can await. */
final class RecordingStream implements StreamListener {
  static final long TIMEOUT_SECONDS = 30;

  private final BlockingQueue<ByteString> messages = new LinkedBlockingQueue<>();
  private final Semaphore writableEvents = new Semaphore(0);
  private final CompletableFuture<Void> opened = new CompletableFuture<>();
  private final CompletableFuture<String> closeReason = new CompletableFuture<>();
  private volatile boolean connected;
  PeerStream stream;

  @Override
  public void onConnected() {
    connected = true;
    opened.complete(null);
  }

  @Override
  public void onMessage(ByteString message) {
    messages.add(message);
  }

  @Override
  public void onDialFailed(String reason) {
    onClose(reason);
  }

  @Override
  public void onWritable() {
    writableEvents.release();
  }

  @Override
  public void onClose(String reason) {
    opened.completeExceptionally(new IOException(reason));
    closeReason.complete(reason);
    writableEvents.release();
  }

  void awaitOpen() throws Exception {
    opened.get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  String awaitClose() throws Exception {
    return closeReason.get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  boolean isConnected() {
    return connected;
  }

  boolean hasMessage() {
    return !messages.isEmpty();
  }

  boolean isClosed() {
    return closeReason.isDone();
  }

  ByteString takeMessage() throws InterruptedException {
    ByteString message = messages.poll(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    assertThat(message != null)
        .as("message received; closeReason=%s", closeReason.getNow(""))
        .isTrue();
    stream.releaseBytes(message.size());
    return message;
  }

  String takeText() throws InterruptedException {
    return takeMessage().toStringUtf8();
  }

  void sendText(String text) {
    stream.sendMessage(ByteString.copyFromUtf8(text));
  }

  /** Returns false if the stream closes, or stays unwritable for {@code timeoutSeconds}. */
  boolean sendWhenWritable(ByteString message, long timeoutSeconds) throws InterruptedException {
    while (!stream.isWritable()) {
      if (isClosed() || !writableEvents.tryAcquire(timeoutSeconds, TimeUnit.SECONDS)) {
        return false;
      }
    }
    stream.sendMessage(message);
    return true;
  }
}
