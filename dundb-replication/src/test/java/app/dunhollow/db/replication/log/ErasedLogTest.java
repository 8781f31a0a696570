package app.dunhollow.db.replication.log;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.core.storage.MemoryGroupStore;
import app.dunhollow.db.replication.proto.LogPosition;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ErasedLogTest {
  private final Random random = new Random(1);
  private final GroupId groupId = new GroupId(Bytes.generateRandom(random, GroupId.LENGTH));
  private final List<Identity> authors =
      List.of(Identity.generate(random), Identity.generate(random));
  private final MemoryGroupStore records = new MemoryGroupStore();
  private final List<EntryId> ids = new ArrayList<>();
  private EntryLog log = new EntryLog(new RecordStore(records));

  @Test
  void keepsEveryIdAndPositionThroughRandomErasures() {
    Set<Long> erasedPositions = new HashSet<>();
    for (int round = 0; round < 6; round++) {
      for (int count = 0; count < 700; count++) {
        appendEntry(
            random.nextInt(2), random.nextInt(50) == 0 ? Entry.KIND_CONTROL : Entry.KIND_COMMIT);
      }
      log.commit();
      // The two authors' prefixes end at different positions, so stored commits lie between erased
      // ones.
      long[] ends = {log.getEnd() - random.nextInt(300), log.getEnd() - random.nextInt(300)};
      List<LogItem> items = new ArrayList<>();
      for (long position = 1; position <= log.getEnd(); position++) {
        ChainId chain = ids.get((int) position - 1).chain();
        if (!chain.control()
            && position <= ends[chain.author().equals(authors.get(0).getId()) ? 0 : 1]
            && erasedPositions.add(position)) {
          items.add(log.getItem(position));
        }
      }
      log.eraseItems(items);
      reload();
      for (long position = 1; position <= log.getEnd(); position++) {
        assertThat(log.getAncestry().findPosition(ids.get((int) position - 1))).isEqualTo(position);
        assertThat(log.readItems(position, 1).get(0) instanceof ErasedItem)
            .isEqualTo(erasedPositions.contains(position));
        assertThat(records.get(RecordType.LOG.createKey(position)) == null)
            .isEqualTo(erasedPositions.contains(position));
      }
      assertThat(log.countErasedPositions()).isEqualTo(erasedPositions.size());
    }
  }

  @Test
  void keepsUnderFortyBytesOfEachErasedCommit() {
    appendAndErase(2_000);
    AtomicLong byteCount = new AtomicLong();
    records.scan(
        ByteString.EMPTY,
        GroupStore.END_KEY,
        (key, value) -> byteCount.addAndGet(key.size() + value.size()) > 0);
    assertThat(byteCount.get()).isLessThan(2_000 * 34);
    assertThat(log.countStoredCommitBytes()).isZero();
  }

  @Test
  void acceptsACursorOnlyAtTheEndOfAnErasedRange() {
    IntStream.range(0, 5).forEach(index -> appendEntry(0, Entry.KIND_COMMIT));
    LogPosition inside = log.getPrefix(2);
    LogPosition end = log.getPrefix(4);
    log.commit();
    log.eraseItems(log.readItems(1, Integer.MAX_VALUE).subList(0, 4));
    reload();
    assertThat(log.hasPrefix(end)).isTrue();
    assertThat(log.hasPrefix(inside)).isFalse();
    assertThat(log.hasPrefix(end.toBuilder().setPosition(2).build())).isFalse();
    assertThat(log.getPrefix(2).getPosition()).isZero();
  }

  @Test
  void provesNothingFromACorruptBlock() {
    appendAndErase(1_000);
    SortedMap<ByteString, ByteString> changes = new TreeMap<>(Bytes.ORDER);
    changes.put(RecordType.PACKED_INDEX.createKey(0, 0), ByteString.copyFromUtf8("corrupt"));
    records.commit(changes);
    reload();
    assertThat(log.getAncestry().containsEntry(ids.get(10))).isFalse();
    assertThat(
            log.getAncestry()
                .containsEntry(new EntryId(ids.get(10).chain(), 11, PackedIndex.UNKNOWN_HASH)))
        .isFalse();
    assertThat(log.getAncestry().containsEntry(ids.get(900))).isTrue();
    // Otherwise a peer that names it would keep this machine from being caught up.
    assertThat(log.getAncestry().mayContainEntry(ids.get(10))).isTrue();
    assertThat(
            log.getAncestry()
                .mayContainEntry(new EntryId(ids.get(900).chain(), 901, ids.get(10).hash())))
        .isFalse();
  }

  @Test
  void forgetsTheErasedIdsInATruncationBeforeThem() {
    appendAndErase(10);
    log.truncateCommits(1, groupId);
    appendEntry(1, Entry.KIND_COMMIT);
    reload();
    assertThat(log.getItem(1)).isInstanceOf(EntryItem.class);
    assertThat(log.getAncestry().containsEntry(ids.get(3))).isFalse();
    assertThat(records.get(RecordType.PACKED_INDEX.createKey(0, 0))).isNull();
  }

  @Test
  void erasesOnlyTheTipsOfAReplacedSnapshotItem() {
    List<EntryId> tips =
        List.of(
            new EntryId(
                new ChainId(authors.get(0).getId(), false), 9, Bytes.generateRandom(random, 32)),
            new EntryId(
                new ChainId(authors.get(1).getId(), false), 1, Bytes.generateRandom(random, 32)));
    log.appendSnapshot(1, Bytes.generateRandom(random, 32), tips);
    IntStream.range(0, 10).forEach(index -> appendEntry(1, Entry.KIND_COMMIT));
    reload();
    log.replaceBySnapshot(1, 2);

    log.eraseItems(List.of(log.getItem(1)));

    assertThat(log.getAncestry().listErasedTips()).isEqualTo(tips);
    assertThat(log.getAncestry().getErasedPosition()).isOne();
  }

  private void appendAndErase(int commitCount) {
    IntStream.range(0, commitCount).forEach(index -> appendEntry(0, Entry.KIND_COMMIT));
    reload();
    log.eraseItems(log.readItems(1, Integer.MAX_VALUE));
    reload();
  }

  private void appendEntry(int authorIndex, int kind) {
    Identity author = authors.get(authorIndex);
    List<EntryId> tips =
        log.getAncestry().getTips(new ChainId(author.getId(), kind == Entry.KIND_CONTROL));
    Entry entry =
        Entry.sign(
            groupId, author, kind, tips, ByteString.EMPTY, ByteString.copyFromUtf8("payload"));
    log.appendEntry(entry, false);
    ids.add(entry.getId());
  }

  private void reload() {
    log.commit();
    log = new EntryLog(new RecordStore(records));
  }
}
