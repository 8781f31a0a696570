package app.dunhollow.db.server.node;

import app.dunhollow.db.Cursor;
import app.dunhollow.db.Row;
import app.dunhollow.db.server.node.http.BodyStream;
import app.dunhollow.db.server.node.http.Response;
import app.dunhollow.db.server.node.json.JsonOutput;
import com.fasterxml.jackson.core.JsonGenerator;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The result of a query as JSON, read from its cursor one chunk at a time.
 *
 * <p>A failure within the first chunk becomes an error response. After that the status line has
 * been sent, so the body ends with an {@code error} field and without its closing brace, and the
 * connection is aborted: no client can mistake a part of the result for the whole.
 */
final class RowStream implements BodyStream {
  private static final int CHUNK_BYTES = 64 << 10;

  private final Cursor cursor;
  private final Executor executor;
  private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
  private final JsonGenerator json;
  private boolean closed;
  private @Nullable RuntimeException failure;

  /** Takes ownership of {@code cursor}. */
  RowStream(Cursor cursor, Executor executor) throws IOException {
    this.cursor = cursor;
    this.executor = executor;
    json = JsonOutput.createGenerator(buffer);
  }

  synchronized Response startResponse() throws IOException {
    json.writeStartObject();
    json.writeObjectField("columns", cursor.getColumns());
    json.writeArrayFieldStart("rows");
    try {
      writeRows();
    } catch (RuntimeException e) {
      closeCursor();
      throw e;
    }
    return closed
        ? Response.of(HttpResponseStatus.OK, JsonOutput.CONTENT_TYPE, takeChunk())
        : Response.ofStream(JsonOutput.CONTENT_TYPE, takeChunk(), this);
  }

  @Override
  public CompletableFuture<byte[]> readChunk() {
    return CompletableFuture.supplyAsync(this::encodeChunk, executor);
  }

  @Override
  public void close() {
    executor.execute(this::closeCursor);
  }

  private synchronized byte[] encodeChunk() {
    if (failure != null) {
      throw failure;
    }
    try {
      try {
        writeRows();
      } catch (RuntimeException e) {
        failure = e;
        json.writeEndArray();
        json.writeObjectField("error", Responses.createErrorBody(e, null));
      }
      return takeChunk();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void writeRows() throws IOException {
    while (!closed && buffer.size() < CHUNK_BYTES) {
      Row row = cursor.readRow();
      if (row == null) {
        closeCursor();
        json.writeEndArray();
        json.writeEndObject();
        json.close();
      } else {
        json.writeObject(row);
      }
    }
  }

  private byte[] takeChunk() throws IOException {
    json.flush();
    byte[] chunk = buffer.toByteArray();
    buffer.reset();
    return chunk;
  }

  private synchronized void closeCursor() {
    if (!closed) {
      closed = true;
      cursor.close();
    }
  }
}
