package app.dunhollow.db.server.node;

import app.dunhollow.db.Commit;
import app.dunhollow.db.Cursor;
import app.dunhollow.db.QueryResult;
import app.dunhollow.db.server.node.http.BodyStream;
import app.dunhollow.db.server.node.http.Response;
import app.dunhollow.db.server.node.json.JsonChunker;
import app.dunhollow.db.server.node.json.JsonOutput;
import app.dunhollow.db.server.node.json.JsonSource;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The response to a query or a transaction, encoded one chunk at a time.
 *
 * <p>A failure within the first chunk becomes an error response. After that the status line has
 * been sent, so the body ends with an {@code error} field and without its closing brace, and the
 * connection is aborted: no client can mistake a part of the result for the whole.
 */
final class ResultStream implements BodyStream {
  private final JsonChunker chunker;
  private final Executor executor;
  private @Nullable Cursor openCursor;
  private @Nullable RuntimeException failure;

  private ResultStream(JsonSource source, @Nullable Cursor cursor, Executor executor) {
    this.chunker = new JsonChunker(source);
    this.openCursor = cursor;
    this.executor = executor;
  }

  /** Takes ownership of {@code cursor}. */
  static Response respondWithRows(Cursor cursor, Executor executor) {
    return new ResultStream(JsonSource.ofCursor(cursor), cursor, executor).startResponse();
  }

  static Response respondWithCommit(Commit commit, Executor executor) {
    Iterator<QueryResult> results = commit.getResults().iterator();
    JsonSource source =
        JsonSource.ofSequence(
            json -> {
              json.writeStartObject();
              json.writeStringField("commit_id", commit.getId());
              json.writeBooleanField("duplicate", commit.isDuplicate());
              json.writeArrayFieldStart("results");
            },
            () -> results.hasNext() ? JsonSource.ofValue(results.next()) : null,
            json -> {
              json.writeEndArray();
              json.writeEndObject();
            });
    return new ResultStream(source, null, executor).startResponse();
  }

  @Override
  public CompletableFuture<byte[]> readChunk() {
    return CompletableFuture.supplyAsync(this::encodeLaterChunk, executor);
  }

  @Override
  public void close() {
    executor.execute(this::cancelStream);
  }

  private synchronized Response startResponse() {
    boolean streaming = false;
    try {
      byte[] chunk = chunker.encodeChunk();
      streaming = !chunker.isFinished();
      return streaming
          ? Response.ofStream(JsonOutput.CONTENT_TYPE, chunk, this)
          : Response.of(HttpResponseStatus.OK, JsonOutput.CONTENT_TYPE, chunk);
    } finally {
      if (!streaming) {
        closeCursor();
      }
    }
  }

  private synchronized byte[] encodeLaterChunk() {
    if (failure != null) {
      throw failure;
    }
    try {
      return chunker.encodeChunk();
    } catch (RuntimeException e) {
      failure = e;
      chunker.replaceSource(
          JsonSource.ofPart(
              json -> {
                json.writeEndArray();
                json.writeObjectField("error", Responses.createErrorBody(e, null));
              }));
      return chunker.encodeChunk();
    }
  }

  private synchronized void cancelStream() {
    failure = new IllegalStateException("The response has ended");
    closeCursor();
  }

  private void closeCursor() {
    if (openCursor != null) {
      openCursor.close();
      openCursor = null;
    }
  }
}
