package app.dunhollow.db.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import app.dunhollow.db.server.node.http.BodyStream;
import app.dunhollow.db.server.node.http.Response;
import app.dunhollow.db.server.node.json.JsonChunker;
import app.dunhollow.db.server.node.json.JsonSource;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Server-sent events. An unsent event is replaced by a later one of the same name, so a slow client
 * gets the latest state and costs constant memory. Thread-safe.
 */
final class EventStream implements BodyStream {
  private static final int HEARTBEAT_INTERVAL_SECONDS = 15;
  private static final String HEARTBEAT_COMMENT = ":\n\n";

  private final Executor executor;
  private final Map<String, Supplier<Object>> unsentEvents = new LinkedHashMap<>();
  private volatile @Nullable JsonChunker partlySentEvent;
  private CompletableFuture<Void> eventOffered = new CompletableFuture<>();
  private CompletableFuture<Void> allEventsSent = new CompletableFuture<>();
  private boolean closed;

  EventStream(Executor executor) {
    this.executor = executor;
  }

  Response startResponse() {
    return Response.ofStream("text/event-stream", new byte[0], this);
  }

  /** Queues an event, whose {@code data} is computed when the client is ready for it. */
  synchronized void offerEvent(String name, Supplier<Object> data) {
    unsentEvents.put(name, data);
    eventOffered.complete(null);
  }

  /**
   * Returns once {@code data} has been sent or the client has gone. A live query's listener blocks
   * here, so that its result counts toward the result memory for as long as it is held.
   */
  void sendEvent(String name, Object data) {
    CompletableFuture<Void> sent = new CompletableFuture<>();
    synchronized (this) {
      if (closed) {
        return;
      }
      allEventsSent = sent;
      offerEvent(name, () -> data);
    }
    sent.join();
  }

  @Override
  public synchronized CompletableFuture<byte[]> readChunk() {
    JsonChunker event = partlySentEvent;
    if (event != null) {
      return CompletableFuture.supplyAsync(() -> encodeChunk(event), executor);
    }
    if (closed) {
      return CompletableFuture.completedFuture(new byte[0]);
    }
    if (unsentEvents.isEmpty()) {
      allEventsSent.complete(null);
      eventOffered =
          new CompletableFuture<Void>()
              .completeOnTimeout(null, HEARTBEAT_INTERVAL_SECONDS, TimeUnit.SECONDS);
    }
    return eventOffered.thenApplyAsync(unused -> startNextEvent(), executor);
  }

  @Override
  public synchronized void close() {
    closed = true;
    unsentEvents.clear();
    allEventsSent.complete(null);
    eventOffered.complete(null);
  }

  private synchronized Map.@Nullable Entry<String, Supplier<Object>> takeEvent() {
    if (unsentEvents.isEmpty()) {
      return null;
    }
    String name = unsentEvents.keySet().iterator().next();
    return Map.entry(name, requireNonNull(unsentEvents.remove(name)));
  }

  private byte[] startNextEvent() {
    Map.Entry<String, Supplier<Object>> event = takeEvent();
    if (event == null) {
      return HEARTBEAT_COMMENT.getBytes(UTF_8);
    }
    // JSON escapes line breaks, so a row value cannot end the data line.
    Queue<JsonSource> data = new ArrayDeque<>(List.of(JsonSource.ofValue(event.getValue().get())));
    return encodeChunk(
        new JsonChunker(
            JsonSource.ofSequence(
                json -> json.writeRaw("event: " + event.getKey() + "\ndata: "),
                data::poll,
                json -> json.writeRaw("\n\n"))));
  }

  private byte[] encodeChunk(JsonChunker event) {
    byte[] chunk = event.encodeChunk();
    partlySentEvent = event.isFinished() ? null : event;
    return chunk;
  }
}
