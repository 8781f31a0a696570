package app.dunhollow.db.server.host;

import static app.dunhollow.db.server.host.DormantGroupsTest.waitUntil;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.io.File;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs RocksDB on a disk whose size the test declares, and watches the size of its files. */
@Timeout(120)
class RocksDbBlobCollectorTest {
  private static final long DISK_BYTES = 128L << 20;
  private static final int VALUE_BYTES = 64 * 1024;

  @TempDir Path directory;
  private final Random random = new Random(1);
  private final AtomicLong maxUsedBytes = new AtomicLong();

  @Test
  void fillsTheDiskUpToItsReserveAndFreesErasedValuesWithinIt() throws InterruptedException {
    ScheduledExecutorService sampler = Executors.newSingleThreadScheduledExecutor();
    try (RocksDbEngine engine =
        new RocksDbEngine(
            directory,
            unused -> new DiskReserve(DISK_BYTES, () -> DISK_BYTES - countUsedBytes()))) {
      var unused =
          sampler.scheduleWithFixedDelay(this::countUsedBytes, 0, 1, TimeUnit.MILLISECONDS);
      List<GroupStore> stores = List.of(createStore(engine), createStore(engine));
      int valueCount = 0;
      // The values of the two groups share each blob file.
      while ((long) valueCount * VALUE_BYTES < DISK_BYTES * 53 / 64) {
        waitUntil(() -> stores.get(0).getFreeBytes() > VALUE_BYTES);
        stores
            .get(valueCount % 2)
            .commit(createChange(valueCount, Bytes.generateRandom(random, VALUE_BYTES)));
        valueCount++;
      }

      for (int index = 0; index < valueCount; index += 2) {
        stores.get(0).commit(createChange(index, ByteString.EMPTY));
      }

      waitUntil(() -> stores.get(0).getFilesErasedAtMillis() == Long.MAX_VALUE);
      assertThat(countUsedBytes()).isLessThan(DISK_BYTES / 2);
      assertThat(maxUsedBytes.get()).isLessThan(DISK_BYTES);
      assertThat(stores.get(1).get(RecordType.LOG.createKey(1))).hasSize(VALUE_BYTES);
    } finally {
      sampler.shutdownNow();
    }
  }

  private GroupStore createStore(RocksDbEngine engine) {
    return engine.getStore(new GroupId(Bytes.generateRandom(random, GroupId.LENGTH)));
  }

  private static SortedMap<ByteString, ByteString> createChange(int position, ByteString value) {
    SortedMap<ByteString, ByteString> changes = new TreeMap<>(Bytes.ORDER);
    changes.put(RecordType.LOG.createKey(position), value);
    return changes;
  }

  /** Omits the native library, which only the first engine of a process extracts. */
  private long countUsedBytes() {
    long byteCount =
        Arrays.stream(requireNonNull(directory.toFile().listFiles()))
            .filter(file -> !file.getName().startsWith("librocksdb"))
            .mapToLong(File::length)
            .sum();
    maxUsedBytes.accumulateAndGet(byteCount, Math::max);
    return byteCount;
  }
}
