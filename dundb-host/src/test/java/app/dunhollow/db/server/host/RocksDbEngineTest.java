package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.core.storage.MemoryGroupStore;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RocksDbEngineTest {
  private static final int GROUP_COUNT = 3;
  private static final byte[] KEY_ALPHABET = {0, 1, 127, -128, -1};

  @TempDir Path directory;
  private final Random random = new Random(1);

  @Test
  void directoryNameCanHaveAnEmoji() {
    assumeTrue(
        System.getProperty("sun.jnu.encoding").equals("UTF-8"),
        "The locale has no such file names");
    SortedMap<ByteString, ByteString> changes = new TreeMap<>(Bytes.ORDER);
    changes.put(ByteString.copyFromUtf8("key"), ByteString.copyFromUtf8("value"));
    try (StorageEngine engine = new RocksDbEngine(directory.resolve("🏠"))) {
      engine.getStore(createGroupId(0)).commit(changes);
    }
    try (StorageEngine engine = new RocksDbEngine(directory.resolve("🏠"))) {
      assertThat(changes).containsValue(engine.getStore(createGroupId(0)).get(changes.firstKey()));
    }
    assertThat(directory.toFile().list()).containsExactly("🏠");
  }

  @Test
  void eachGroupMatchesItsOwnMemoryStoreAcrossRestarts() {
    Map<GroupId, GroupStore> expectedStores = new HashMap<>();
    for (int restartCount = 0; restartCount < 3; restartCount++) {
      try (StorageEngine engine = new RocksDbEngine(directory)) {
        assertThat(engine.getGroupCount()).isEqualTo(expectedStores.size());
        for (int step = 0; step < 60; step++) {
          GroupId groupId = createGroupId(random.nextInt(GROUP_COUNT));
          GroupStore expected =
              expectedStores.computeIfAbsent(groupId, id -> new MemoryGroupStore());
          GroupStore actual = engine.getStore(groupId);
          SortedMap<ByteString, ByteString> changes = generateChanges();
          expected.commit(changes);
          if (step % 2 == 0) {
            actual.commit(changes);
          } else {
            actual.commitWithoutSync(changes);
          }

          SortedMap<ByteString, ByteString> range = generateChanges();
          int limit = 1 + random.nextInt(20);
          assertThat(actual.get(range.firstKey())).isEqualTo(expected.get(range.firstKey()));
          assertThat(scanRange(actual, range, limit)).isEqualTo(scanRange(expected, range, limit));
        }
        assertThat(engine.getGroupCount()).isEqualTo(GROUP_COUNT);
      }
    }
  }

  @Test
  void groupWithoutChangesIsNotStored() {
    try (StorageEngine engine = new RocksDbEngine(directory)) {
      engine.getStore(createGroupId(0)).commit(new TreeMap<>(Bytes.ORDER));

      assertThat(engine.getGroupCount()).isZero();
    }
  }

  @Test
  void listsDigestsInPagesAndErasesOnlyOneGroup() {
    ByteString key = RecordType.LOG.createKey(1);
    try (HostStorage engine = new RocksDbEngine(directory)) {
      for (int index = 0; index < GROUP_COUNT; index++) {
        SortedMap<ByteString, ByteString> changes = new TreeMap<>(Bytes.ORDER);
        changes.put(HostStorage.DIGEST_KEY, ByteString.copyFromUtf8("digest" + index));
        changes.put(key, key);
        engine.getStore(createGroupId(index)).commit(changes);
      }
      assertThat(engine.listSummaries(createGroupId(0).bytes(), 1))
          .extracting(summary -> summary.getDigest().toStringUtf8())
          .containsExactly("digest1");
      engine.eraseGroup(createGroupId(1));
      engine.eraseGroup(createGroupId(1));
      assertThat(engine.getGroupCount()).isEqualTo(2);
    }
    try (HostStorage engine = new RocksDbEngine(directory)) {
      assertThat(engine.listSummaries(ByteString.EMPTY, GROUP_COUNT))
          .extracting(summary -> new GroupId(summary.getGroupId()))
          .containsExactly(createGroupId(0), createGroupId(2));
      assertThat(engine.getStore(createGroupId(1)).get(key)).isNull();
      assertThat(engine.getStore(createGroupId(2)).get(key)).isEqualTo(key);
    }
  }

  @Test
  void importedGroupIsOnDiskAfterTheFlush(@TempDir Path crashImage) throws IOException {
    SortedMap<ByteString, ByteString> records = new TreeMap<>(Bytes.ORDER);
    records.put(RecordType.LOG.createKey(1), Bytes.generateRandom(random, 5_000));
    try (HostStorage engine = new RocksDbEngine(directory)) {
      engine.setImporting(true);
      engine.importGroups(Map.of(createGroupId(0), records));
      engine.flushImports();
      assertThat(engine.getGroupCount()).isOne();
      copyFiles(directory, crashImage);
    }

    try (HostStorage engine = new RocksDbEngine(crashImage)) {
      assertThat(engine.getStore(createGroupId(0)).get(records.firstKey()))
          .isEqualTo(records.get(records.firstKey()));
    }
  }

  @Test
  void ioErrorIsFatalBecauseLaterCommitsFailToo() throws IOException {
    Path storage = directory.resolve("storage");
    try (RocksDbEngine engine = new RocksDbEngine(storage)) {
      GroupStore store = engine.getStore(createGroupId(0));
      store.commit(generateChanges());
      assertThat(engine.whenFailed()).isNotDone();
      assertThat(engine.hasRecentWriteFailure()).isFalse();

      Path moved = Files.move(storage, directory.resolve("moved"));
      assertThatThrownBy(engine::flushImports).isInstanceOf(StorageException.class);
      Files.move(moved, storage);

      assertThatThrownBy(() -> store.commit(generateChanges()))
          .isInstanceOf(StorageException.class);
      assertThat(engine.whenFailed()).isCompleted();
      assertThat(engine.hasRecentWriteFailure()).isTrue();
    }
  }

  @Test
  void callAfterCloseFails() {
    StorageEngine engine = new RocksDbEngine(directory);
    GroupStore store = engine.getStore(createGroupId(0));
    engine.close();

    assertThatThrownBy(() -> store.commit(generateChanges()))
        .isInstanceOf(StorageException.class)
        .hasMessageContaining("is closed");
  }

  private static GroupId createGroupId(int index) {
    byte[] bytes = new byte[GroupId.LENGTH];
    bytes[GroupId.LENGTH - 1] = (byte) index;
    return new GroupId(Bytes.wrap(bytes));
  }

  /** Returns deletes, small values and values for blob files. */
  private SortedMap<ByteString, ByteString> generateChanges() {
    SortedMap<ByteString, ByteString> changes = new TreeMap<>(Bytes.ORDER);
    for (int valueLength : new int[] {0, 50, 300, 5000}) {
      byte[] key = new byte[1 + random.nextInt(3)];
      for (int index = 0; index < key.length; index++) {
        key[index] = KEY_ALPHABET[random.nextInt(KEY_ALPHABET.length)];
      }
      changes.put(Bytes.wrap(key), Bytes.generateRandom(random, valueLength));
    }
    return changes;
  }

  private static List<Map.Entry<ByteString, ByteString>> scanRange(
      GroupStore store, SortedMap<ByteString, ByteString> range, int limit) {
    List<Map.Entry<ByteString, ByteString>> entries = new ArrayList<>();
    store.scan(
        range.firstKey(),
        range.lastKey(),
        (key, value) -> entries.add(Map.entry(key, value)) && entries.size() < limit);
    return entries;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backupOverANewerDirectoryGetsNoWritesAfterAGap(boolean emptyWal, @TempDir Path backup)
      throws IOException {
    commitInNewProcess(directory, 1);
    if (emptyWal) {
      new RocksDbEngine(directory).close();
    }
    copyFiles(directory, backup);
    commitInNewProcess(directory, 2);
    commitInNewProcess(directory, 3);

    copyFiles(backup, directory);
    commitInNewProcess(directory, 4);

    assertThat(listPositions(directory)).containsExactly(1L, 4L);
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "false, 3", "true, 1", "true, 3"})
  void newerBackupGetsNoWritesThatFollowedAnOlderOne(
      boolean emptyWal, int commitCount, @TempDir Path olderBackup, @TempDir Path newerBackup)
      throws IOException {
    commitInNewProcess(directory, 1);
    copyFiles(directory, olderBackup);
    commitInNewProcess(directory, 2, 3);
    if (emptyWal) {
      commitInNewProcess(directory);
    }
    copyFiles(directory, newerBackup);
    commitInNewProcess(directory, 4);
    copyFiles(olderBackup, directory);
    commitInNewProcess(directory, LongStream.range(10, 10 + commitCount).toArray());

    copyFiles(newerBackup, directory);
    commitInNewProcess(directory, 5);

    assertThat(listPositions(directory)).containsExactly(1L, 2L, 3L, 5L);
  }

  @Test
  void commitsDuringFlushesSurviveARestart() {
    List<Long> positions = new ArrayList<>();
    try (HostStorage engine = new RocksDbEngine(directory)) {
      // The fourth flushed file starts a compaction.
      for (int flushCount = 0; flushCount < 6; flushCount++) {
        CompletableFuture<Void> flushed = CompletableFuture.runAsync(engine::flushImports);
        do {
          positions.add(positions.size() + 1L);
          engine.getStore(createGroupId(0)).commit(createLogItem(positions.size()));
        } while (!flushed.isDone());
        flushed.join();
      }
    }

    assertThat(listPositions(directory)).isEqualTo(positions);
  }

  @Test
  void commitAfterAnUnflushedImportSurvivesACrash(@TempDir Path crashImage) throws IOException {
    commitInNewProcess(directory, 1);
    try (HostStorage engine = new RocksDbEngine(directory)) {
      engine.setImporting(true);
      engine.importGroups(Map.of(createGroupId(1), createLogItem(1)));
      engine.getStore(createGroupId(0)).commit(createLogItem(2));
      copyFiles(directory, crashImage);
    }

    assertThat(listPositions(crashImage)).containsExactly(1L, 2L);
  }

  @Test
  void groupWithACorruptBlobCanBeErasedAndRefilled() throws IOException {
    commitInNewProcess(directory, 1);
    new RocksDbEngine(directory).close();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*.blob")) {
      Path blobFile = files.iterator().next();
      byte[] bytes = Files.readAllBytes(blobFile);
      bytes[bytes.length / 2] ^= 1;
      Files.write(blobFile, bytes);
    }
    assertThatThrownBy(() -> listPositions(directory)).isInstanceOf(StorageException.class);

    try (HostStorage engine = new RocksDbEngine(directory)) {
      engine.eraseGroup(createGroupId(0));
      assertThat(engine.getGroupCount()).isZero();
    }
    commitInNewProcess(directory, 2);

    assertThat(listPositions(directory)).containsExactly(2L);
  }

  private SortedMap<ByteString, ByteString> createLogItem(long position) {
    SortedMap<ByteString, ByteString> changes = new TreeMap<>(Bytes.ORDER);
    changes.put(RecordType.LOG.createKey(position), Bytes.generateRandom(random, 5_000));
    return changes;
  }

  private void commitInNewProcess(Path storage, long... positions) {
    try (HostStorage engine = new RocksDbEngine(storage)) {
      for (long position : positions) {
        engine.getStore(createGroupId(0)).commit(createLogItem(position));
      }
    }
  }

  private static List<Long> listPositions(Path storage) {
    List<Long> positions = new ArrayList<>();
    try (HostStorage engine = new RocksDbEngine(storage)) {
      engine
          .getStore(createGroupId(0))
          .scan(
              RecordType.LOG.createKey(),
              GroupStore.END_KEY,
              (key, value) -> positions.add(RecordType.readNumber(key)));
    }
    return positions;
  }

  private static void copyFiles(Path source, Path target) throws IOException {
    // The loaded native library must not be overwritten.
    try (Stream<Path> files = Files.list(source).filter(file -> !file.toString().endsWith(".so"))) {
      for (Path file : files.toList()) {
        Files.copy(file, target.resolve(file.getFileName()), StandardCopyOption.REPLACE_EXISTING);
      }
    }
  }
}
