package app.dunhollow.db.server.node.json;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Encodes a {@link JsonSource} in chunks. Not thread-safe. */
public final class JsonChunker {
  private static final int CHUNK_BYTES = 64 << 10;

  private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
  private final JsonGenerator json = JsonOutput.createGenerator(buffer);
  private JsonSource source;

  public JsonChunker(JsonSource source) {
    this.source = source;
  }

  /** Continues with {@code replacement} instead of the rest of the present source. */
  public void replaceSource(JsonSource replacement) {
    source = replacement;
  }

  public boolean isFinished() {
    return json.isClosed();
  }

  /** Returns the next chunk, or an empty one after the last. */
  public byte[] encodeChunk() {
    try {
      while (!isFinished() && buffer.size() < CHUNK_BYTES) {
        if (!source.writePart(json)) {
          json.close();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    byte[] chunk = buffer.toByteArray();
    buffer.reset();
    return chunk;
  }
}
