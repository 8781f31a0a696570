package app.dunhollow.db.server.attachment;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.error.StorageException;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An {@link ObjectBucket} for simulations and tests, which can have an outage. Thread-safe. */
public final class MemoryBucket implements ObjectBucket {
  private final Map<String, ByteString> objects = new ConcurrentSkipListMap<>();
  private volatile boolean available = true;

  public void setAvailable(boolean newAvailable) {
    available = newAvailable;
  }

  /** Also works during an outage. */
  public List<String> listAllKeys() {
    return List.copyOf(objects.keySet());
  }

  @Override
  public void putObject(String key, long byteCount, Supplier<InputStream> content) {
    checkAvailable();
    try (InputStream input = content.get()) {
      ByteString bytes = ByteString.readFrom(input);
      Bytes.checkLength("Object " + key, bytes, (int) byteCount);
      objects.put(key, bytes);
    } catch (IOException e) {
      throw StorageException.forFailure("Cannot read the content of " + key, e);
    }
  }

  @Override
  public @Nullable ByteString readRange(String key, long offset, int length) {
    checkAvailable();
    ByteString bytes = objects.get(key);
    return bytes == null
        ? null
        : bytes.substring(
            (int) Math.min(offset, bytes.size()), (int) Math.min(offset + length, bytes.size()));
  }

  @Override
  public boolean hasObject(String key) {
    checkAvailable();
    return objects.containsKey(key);
  }

  @Override
  public List<String> listKeys(String prefix) {
    checkAvailable();
    return objects.keySet().stream().filter(key -> key.startsWith(prefix)).toList();
  }

  @Override
  public void deleteObject(String key) {
    checkAvailable();
    objects.remove(key);
  }

  @Override
  public void close() {}

  private void checkAvailable() {
    if (!available) {
      throw StorageException.forFailure("The simulated bucket is unavailable", null);
    }
  }
}
