package app.dunhollow.db.replication.log;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.replication.proto.BranchRecord;
import app.dunhollow.db.replication.proto.IndexRecord;
import app.dunhollow.db.replication.proto.PackedIndexRecord;
import app.dunhollow.db.replication.store.CorruptRecordException;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;

/**
 * The hashes and log positions of erased entries, at about 34 bytes each. They prove to a returning
 * device which of its commits the checkpoint covers.
 *
 * <p>No other record repeats them. The entries of a corrupt block therefore read as {@link
 * #UNKNOWN_HASH}, so that this machine holds them without proof, as a joiner does.
 */
final class PackedIndex {
  static final ByteString UNKNOWN_HASH = ByteString.copyFrom(new byte[Hashes.LENGTH]);

  /** A block fills four pages of a device's file. */
  private static final int BLOCK_ENTRY_COUNT = 480;

  private final RecordStore store;
  private ByteString cachedKey = ByteString.EMPTY;
  private List<IndexRecord> cachedBlock = List.of();

  PackedIndex(RecordStore store) {
    this.store = store;
  }

  IndexRecord readIndex(int branch, BranchRecord record, long sequence) {
    long offset = sequence - record.getFirstSequence();
    List<IndexRecord> block =
        readBlock(RecordType.PACKED_INDEX.createKey(branch, offset / BLOCK_ENTRY_COUNT));
    int index = (int) (offset % BLOCK_ENTRY_COUNT);
    // An earlier position makes a sender offer more, never less.
    return index < block.size()
        ? block.get(index)
        : IndexRecord.newBuilder()
            .setHash(UNKNOWN_HASH)
            .setPosition(record.getFirstPosition())
            .build();
  }

  /** Stores the entries after the erased ones of {@code record}, up to {@code endSequence}. */
  void appendEntries(
      int branch, BranchRecord record, long endSequence, LongFunction<IndexRecord> readIndex) {
    long firstOffset = Math.max(0, record.getErasedSequence() + 1 - record.getFirstSequence());
    long endOffset = endSequence + 1 - record.getFirstSequence();
    for (long block = firstOffset / BLOCK_ENTRY_COUNT;
        block * BLOCK_ENTRY_COUNT < endOffset;
        block++) {
      ByteString.Output hashes = ByteString.newOutput();
      PackedIndexRecord.Builder packed = PackedIndexRecord.newBuilder();
      long position = 0;
      for (long offset = block * BLOCK_ENTRY_COUNT;
          offset < Math.min(endOffset, (block + 1) * BLOCK_ENTRY_COUNT);
          offset++) {
        IndexRecord index = readIndex.apply(record.getFirstSequence() + offset);
        hashes.write(index.getHash().toByteArray(), 0, Hashes.LENGTH);
        packed.addPositionSteps(index.getPosition() - position);
        position = index.getPosition();
      }
      store.putMessage(
          RecordType.PACKED_INDEX.createKey(branch, block),
          packed.setHashes(hashes.toByteString()).build());
    }
    cachedKey = ByteString.EMPTY;
  }

  void clear() {
    store.deleteRecords(RecordType.PACKED_INDEX);
    cachedKey = ByteString.EMPTY;
  }

  private List<IndexRecord> readBlock(ByteString key) {
    if (!key.equals(cachedKey)) {
      PackedIndexRecord packed;
      try {
        packed = store.getMessageOrEmpty(key, PackedIndexRecord.parser());
      } catch (CorruptRecordException e) {
        packed = PackedIndexRecord.getDefaultInstance();
      }
      List<IndexRecord> block = new ArrayList<>(packed.getPositionStepsCount());
      long position = 0;
      for (int index = 0; index < packed.getPositionStepsCount(); index++) {
        position += packed.getPositionSteps(index);
        block.add(
            IndexRecord.newBuilder()
                .setHash(
                    packed
                        .getHashes()
                        .substring(index * Hashes.LENGTH, (index + 1) * Hashes.LENGTH))
                .setPosition(position)
                .build());
      }
      cachedKey = key;
      cachedBlock = block;
    }
    return cachedBlock;
  }
}
