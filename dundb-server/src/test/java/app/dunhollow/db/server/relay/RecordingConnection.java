package app.dunhollow.db.server.relay;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.net.Connection;
import app.dunhollow.db.core.net.ConnectionListener;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** One end of a connection, whose events a test thread can await. */
final class RecordingConnection implements ConnectionListener {
  static final long TIMEOUT_SECONDS = 30;

  private final BlockingQueue<ByteString> frames = new LinkedBlockingQueue<>();
  private final Semaphore writableEvents = new Semaphore(0);
  private final CompletableFuture<Void> opened = new CompletableFuture<>();
  private final CompletableFuture<String> closeReason = new CompletableFuture<>();
  Connection connection;

  @Override
  public void onOpen() {
    opened.complete(null);
  }

  @Override
  public void onFrame(ByteString frame) {
    frames.add(frame);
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

  boolean isClosed() {
    return closeReason.isDone();
  }

  ByteString takeFrame() throws InterruptedException {
    ByteString frame = frames.poll(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    assertThat(frame != null).as("frame received; closeReason=%s", closeReason.getNow("")).isTrue();
    return frame;
  }

  String takeText() throws InterruptedException {
    return takeFrame().toStringUtf8();
  }

  void sendText(String text) {
    connection.sendFrame(ByteString.copyFromUtf8(text));
  }

  /** Returns false if the connection closes, or stays unwritable for {@code timeoutSeconds}. */
  boolean sendWhenWritable(ByteString frame, long timeoutSeconds) throws InterruptedException {
    while (!connection.isWritable()) {
      if (isClosed() || !writableEvents.tryAcquire(timeoutSeconds, TimeUnit.SECONDS)) {
        return false;
      }
    }
    connection.sendFrame(frame);
    return true;
  }
}
