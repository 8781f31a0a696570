package app.dunhollow.db.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import app.dunhollow.db.server.node.http.BodyStream;
import app.dunhollow.db.server.node.http.Response;
import app.dunhollow.db.server.node.json.JsonOutput;
import java.io.ByteArrayOutputStream;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Server-sent events. An unsent event is replaced by a later one of the same name, so a slow client
 * gets the latest state and costs constant memory. Thread-safe.
 */
final class EventStream implements BodyStream {
  private static final int HEARTBEAT_INTERVAL_SECONDS = 15;
  private static final String HEARTBEAT_COMMENT = ":\n\n";

  private final Executor executor;
  private Map<String, Supplier<Object>> unsentEvents = new LinkedHashMap<>();
  private CompletableFuture<Void> eventOffered = new CompletableFuture<>();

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

  @Override
  public synchronized CompletableFuture<byte[]> readChunk() {
    if (unsentEvents.isEmpty()) {
      eventOffered =
          new CompletableFuture<Void>()
              .completeOnTimeout(null, HEARTBEAT_INTERVAL_SECONDS, TimeUnit.SECONDS);
    }
    return eventOffered.thenApplyAsync(unused -> encodeEvents(takeEvents()), executor);
  }

  @Override
  public synchronized void close() {
    eventOffered.complete(null);
  }

  private synchronized Map<String, Supplier<Object>> takeEvents() {
    Map<String, Supplier<Object>> events = unsentEvents;
    unsentEvents = new LinkedHashMap<>();
    return events;
  }

  private static byte[] encodeEvents(Map<String, Supplier<Object>> events) {
    if (events.isEmpty()) {
      return HEARTBEAT_COMMENT.getBytes(UTF_8);
    }
    ByteArrayOutputStream chunk = new ByteArrayOutputStream();
    events.forEach(
        (name, data) -> {
          // JSON escapes line breaks, so a row value cannot end the data line.
          chunk.writeBytes(("event: " + name + "\ndata: ").getBytes(UTF_8));
          chunk.writeBytes(JsonOutput.toBytes(data.get()));
          chunk.writeBytes("\n\n".getBytes(UTF_8));
        });
    return chunk.toByteArray();
  }
}
