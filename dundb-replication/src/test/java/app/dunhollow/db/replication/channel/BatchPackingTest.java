package app.dunhollow.db.replication.channel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.proto.Batch;
import app.dunhollow.db.replication.proto.PackedEntries;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BatchPackingTest {
  private static final int LOG_BYTES = 1 << 20;

  private final Random random = new Random(1);
  private final GroupId groupId = new GroupId(Bytes.generateRandom(random, GroupId.LENGTH));
  private final Identity author = Identity.generate(random);
  private final List<EntryId> ids = new ArrayList<>();
  private final BatchPacking sender = new BatchPacking(groupId);
  private final BatchPacking receiver = new BatchPacking(groupId);

  @Test
  void recordsThatNameEarlierOnesTakeLittleMoreThanTheirSignatures() {
    for (int index = 0; index < 10; index++) {
      Batch batch = createBatch(200, 0, true);

      Batch packed = sender.packBatch(batch, LOG_BYTES);

      assertThat(receiver.unpackBatch(packed)).isEqualTo(batch);
      assertThat(packed.getSerializedSize()).isLessThan(200 * (Identity.SIGNATURE_LENGTH + 16));
    }
  }

  @Test
  void seriesOfAnyLengthWithAnyPausesArriveUnchanged() {
    int restartCount = 0;
    for (int index = 0; index < 150; index++) {
      boolean longSeries = index >= 50;
      Batch batch =
          longSeries
              ? createBatch(2, 100_000, true)
              : createBatch(random.nextInt(150), random.nextInt(300), random.nextInt(4) > 0);
      if (!longSeries && random.nextInt(10) == 0) {
        sender.endSeries();
      }

      Batch packed = sender.packBatch(batch, LOG_BYTES);

      assertThat(receiver.unpackBatch(packed)).isEqualTo(batch);
      restartCount += longSeries && packed.getPacked().getFirst() ? 1 : 0;
    }
    assertThat(restartCount).isGreaterThan(2);
  }

  @Test
  void damagedInputIsRefused() {
    Batch batch = createBatch(100, 20, true);
    PackedEntries packed = sender.packBatch(batch, LOG_BYTES).getPacked();
    List<PackedEntries.Builder> refused =
        List.of(
            packed.toBuilder().setFirst(false),
            packed.toBuilder().setEntryCount(-1),
            packed.toBuilder().setLiterals(packed.getLiterals().substring(1)),
            packed.toBuilder().setTokens(packed.getTokens().substring(0, 40)),
            packed.toBuilder().setTokens(Bytes.generateRandom(random, 100)));

    for (PackedEntries.Builder input : refused) {
      Batch damaged = Batch.newBuilder().setPacked(input).build();
      assertThatThrownBy(() -> new BatchPacking(groupId).unpackBatch(damaged))
          .isInstanceOf(RefusedInputException.class);
    }
  }

  @Test
  void historyRefusesAReferenceOutsideOfItAndGrowthPastItsLimit() {
    PackingHistory history = new PackingHistory(groupId);
    history.appendBytes(ByteString.copyFromUtf8("ab"));

    for (int[] match : new int[][] {{1, 0}, {1, 3}, {-1, 1}, {PackingHistory.MAX_BYTES, 1}}) {
      assertThatThrownBy(() -> history.appendMatch(match[0], match[1]))
          .isInstanceOf(RefusedInputException.class);
    }
  }

  private Batch createBatch(int entryCount, int randomByteCount, boolean more) {
    Batch.Builder batch = Batch.newBuilder().setMore(more);
    for (int index = 0; index < entryCount; index++) {
      ByteString reference =
          ids.isEmpty()
              ? ByteString.EMPTY
              : ids.get(random.nextInt(ids.size())).hash().substring(0, 20);
      Entry entry =
          Entry.sign(
              groupId,
              author,
              Entry.KIND_CONTROL,
              ids.subList(Math.max(0, ids.size() - 1), ids.size()),
              ByteString.EMPTY,
              reference.concat(Bytes.generateRandom(random, randomByteCount)));
      ids.add(entry.getId());
      if (index < entryCount / 2) {
        batch.addEntries(entry.toByteString());
      } else {
        batch.addStagedEntries(entry.toByteString());
      }
    }
    return batch.build();
  }
}
