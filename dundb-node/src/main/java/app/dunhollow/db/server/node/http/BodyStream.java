package app.dunhollow.db.server.node.http;

import java.util.concurrent.CompletableFuture;

/**
 * The rest of a response body. The server asks for a chunk only after the socket has accepted the
 * previous one, so a slow client holds one chunk of memory and no thread.
 */
public interface BodyStream {
  /** Returns the next chunk, or an empty one at the end. A failure aborts the connection. */
  CompletableFuture<byte[]> readChunk();

  /** Releases the source without blocking. Called once, possibly while a read is pending. */
  void close();
}
