package app.dunhollow.db.server.node;

import app.dunhollow.db.server.node.http.BodyStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** A response body that {@code executor} reads from {@code input}, and closes afterward. */
record InputBodyStream(InputStream input, int chunkBytes, Executor executor) implements BodyStream {
  @Override
  public CompletableFuture<byte[]> readChunk() {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            byte[] chunk = new byte[chunkBytes];
            int length = input.readNBytes(chunk, 0, chunkBytes);
            return length == chunkBytes ? chunk : Arrays.copyOf(chunk, length);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        executor);
  }

  @Override
  public void close() {
    executor.execute(
        () -> {
          try {
            input.close();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }
}
