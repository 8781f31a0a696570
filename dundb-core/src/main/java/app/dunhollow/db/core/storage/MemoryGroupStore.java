package app.dunhollow.db.core.storage;

import app.dunhollow.db.core.id.Bytes;
import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** A {@link GroupStore} on the heap, for simulation and load generation. */
public final class MemoryGroupStore implements GroupStore {
  private final NavigableMap<ByteString, ByteString> values = new TreeMap<>(Bytes.ORDER);

  /** Returns an independent copy, like a disk image. */
  public MemoryGroupStore copy() {
    MemoryGroupStore copy = new MemoryGroupStore();
    copy.values.putAll(values);
    return copy;
  }

  @Override
  public @Nullable ByteString get(ByteString key) {
    return values.get(key);
  }

  @Override
  public void scan(
      ByteString startKey, ByteString endKey, BiPredicate<ByteString, ByteString> visitor) {
    for (Map.Entry<ByteString, ByteString> entry : values.subMap(startKey, endKey).entrySet()) {
      if (!visitor.test(entry.getKey(), entry.getValue())) {
        return;
      }
    }
  }

  @Override
  public void commit(SortedMap<ByteString, ByteString> changes) {
    changes.forEach(
        (key, value) -> {
          if (value.isEmpty()) {
            values.remove(key);
          } else {
            values.put(key, value);
          }
        });
  }
}
