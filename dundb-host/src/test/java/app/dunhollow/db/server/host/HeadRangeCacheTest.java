package app.dunhollow.db.server.host;

import static app.dunhollow.db.server.host.HeadRangeCache.END_KEY;
import static app.dunhollow.db.server.host.HeadRangeCache.START_KEY;
import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.core.storage.MemoryGroupStore;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HeadRangeCacheTest {
  private static final List<RecordType> TYPES =
      List.of(RecordType.PUSH, RecordType.HEAD, RecordType.BRANCH, RecordType.CONTROL);

  private final Random random = new Random(1);
  private final GroupId groupId = generateGroupId();
  private final HeadRangeCache cache = new HeadRangeCache(4_000);
  private final GroupStore database = new MemoryGroupStore();
  private int databaseScanCount;

  @Test
  void engineMatchesAStoreWithoutACacheThroughCommitsImportsAndErasures(@TempDir Path directory) {
    GroupStore expected = new MemoryGroupStore();
    try (RocksDbEngine engine = new RocksDbEngine(directory)) {
      for (int step = 0; step < 2_000; step++) {
        SortedMap<ByteString, ByteString> changes = new TreeMap<>(Bytes.ORDER);
        for (int count = 0; count < 3; count++) {
          int size = random.nextInt(100) == 0 ? HeadRangeCache.MAX_GROUP_BYTES : random.nextInt(3);
          changes.put(
              TYPES.get(random.nextInt(TYPES.size())).createKey(random.nextInt(4)),
              Bytes.generateRandom(random, size));
        }
        if (step % 97 == 0) {
          engine.eraseGroup(groupId);
          expected = new MemoryGroupStore();
          engine.importGroups(Map.of(groupId, changes));
        } else {
          engine.getStore(groupId).commitWithoutSync(changes);
        }
        expected.commit(changes);

        int maxCount = 1 + random.nextInt(12);
        assertThat(listRecords(engine.getStore(groupId), maxCount))
            .isEqualTo(listRecords(expected, maxCount));
      }
    }
  }

  @Test
  void writeUpdatesTheCachedRecordsUntilOtherGroupsDisplaceThem() {
    writeBranch("first");
    readBranch(groupId, () -> {});
    writeBranch("second");

    assertThat(readBranch(groupId, () -> {})).isEqualTo("second");
    assertThat(databaseScanCount).isOne();

    for (int count = 0; count < 30; count++) {
      readBranch(generateGroupId(), () -> {});
    }
    assertThat(readBranch(groupId, () -> {})).isEqualTo("second");
    assertThat(databaseScanCount).isEqualTo(32);
  }

  @Test
  void scanThatOverlapsAWriteIsNotCached() {
    writeBranch("first");

    assertThat(readBranch(groupId, () -> writeBranch("second"))).isEqualTo("first");

    assertThat(readBranch(groupId, () -> {})).isEqualTo("second");
  }

  @Test
  void failedWriteThatReachedTheDatabaseIsRead() {
    writeBranch("first");
    readBranch(groupId, () -> {});

    HeadRangeCache.Update update = cache.beginUpdate(groupId);
    database.commit(createChanges("second"));
    update.finish(null);

    assertThat(readBranch(groupId, () -> {})).isEqualTo("second");
  }

  private void writeBranch(String value) {
    HeadRangeCache.Update update = cache.beginUpdate(groupId);
    database.commit(createChanges(value));
    update.finish(createChanges(value));
  }

  private String readBranch(GroupId readGroupId, Runnable afterDatabaseScan) {
    List<ByteString> values = new ArrayList<>();
    cache.scanRecords(
        readGroupId,
        (key, value) -> values.add(value),
        visitor -> {
          databaseScanCount++;
          database.scan(START_KEY, END_KEY, visitor);
          afterDatabaseScan.run();
        });
    return ByteString.copyFrom(values).toStringUtf8();
  }

  private static SortedMap<ByteString, ByteString> createChanges(String value) {
    SortedMap<ByteString, ByteString> changes = new TreeMap<>(Bytes.ORDER);
    changes.put(RecordType.BRANCH.createKey(0), ByteString.copyFromUtf8(value));
    return changes;
  }

  private static List<Map.Entry<ByteString, ByteString>> listRecords(
      GroupStore store, int maxCount) {
    List<Map.Entry<ByteString, ByteString>> records = new ArrayList<>();
    store.scan(
        START_KEY,
        END_KEY,
        (key, value) -> records.add(Map.entry(key, value)) && records.size() < maxCount);
    return records;
  }

  private GroupId generateGroupId() {
    return new GroupId(Bytes.generateRandom(random, GroupId.LENGTH));
  }
}
