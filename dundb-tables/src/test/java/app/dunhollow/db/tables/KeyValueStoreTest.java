package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The store of replication must behave as a sorted map, wherever its records are buffered. */
class KeyValueStoreTest {
  private final Random random = new Random(1);

  @Test
  void equalsASortedMapAcrossReloads(@TempDir Path directory) {
    NavigableMap<ByteString, ByteString> expected = new TreeMap<>(Bytes.ORDER);
    Environment environment = new Environment(new TestClock(), random, new VirtualScheduler());
    try (TestDevice device = new TestDevice(directory, environment)) {
      GroupDatabase store = device.database;
      for (int step = 0; step < 1_500; step++) {
        SortedMap<ByteString, ByteString> changes = new TreeMap<>(Bytes.ORDER);
        do {
          changes.put(drawKey(), drawValue());
        } while (random.nextBoolean());
        store.commit(changes);
        expected.putAll(changes);
        expected.values().removeIf(ByteString::isEmpty);
        if (random.nextInt(10) == 0) {
          // A rollback reloads the buffer from the file, as a restart does.
          store.rollback();
        }

        ByteString startKey = drawKey();
        ByteString endKey = drawKey();
        int maxCount = 1 + random.nextInt(100);
        List<Map.Entry<ByteString, ByteString>> scanned = new ArrayList<>();
        store.scan(
            startKey,
            endKey,
            (key, value) -> scanned.add(Map.entry(key, value)) && scanned.size() < maxCount);
        assertThat(store.get(startKey)).isEqualTo(expected.get(startKey));
        assertThat(scanned)
            .isEqualTo(
                expected.tailMap(startKey).entrySet().stream()
                    .filter(record -> Bytes.ORDER.compare(record.getKey(), endKey) < 0)
                    .limit(maxCount)
                    .toList());
      }
    }
  }

  private ByteString drawKey() {
    return Bytes.generateRandom(random, 1);
  }

  /** Mostly small, so that the buffer fills; rarely a deletion, or about the size of a page. */
  private ByteString drawValue() {
    int size =
        switch (random.nextInt(300)) {
          case 0 -> 0;
          case 1, 2 -> 3_940 + random.nextInt(60);
          default -> 1 + random.nextInt(1_500);
        };
    return Bytes.generateRandom(random, size);
  }
}
