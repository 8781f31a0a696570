package app.dunhollow.db.replication.channel;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.replication.proto.Batch;
import app.dunhollow.db.replication.proto.PackedEntries;
import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.Deflater;

/**
 * Replaces the parts of entries that repeat a {@link PackingHistory} by references. Control records
 * consist mostly of the ids of earlier ones, which a general compressor cannot predict.
 */
final class EntryPacker {
  /** The shortest id that recurs, that of a content key, has this length. */
  private static final int MIN_MATCH_LENGTH = Long.BYTES;

  /** A longer literal is a key, a signature or a ciphertext, which would only impair Deflate. */
  static final int MAX_INLINE_LITERAL_LENGTH = 15;

  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final PackingHistory history;

  /** By the hash of eight bytes: the latest offset in the history at which they start. */
  private final int[] offsetsByHash;

  private final int hashShift;

  private final ByteArrayOutputStream tokens = new ByteArrayOutputStream();
  private final ByteArrayOutputStream literals = new ByteArrayOutputStream();

  /** The offsets below this one are in {@link #offsetsByHash}. */
  private int indexedEnd;

  EntryPacker(GroupId groupId, long expectedBytes) {
    offsetsByHash =
        new int
            [Integer.highestOneBit(
                (int) Math.max(2, Math.min(expectedBytes, PackingHistory.MAX_BYTES / 2)))];
    hashShift = Long.SIZE - Integer.numberOfTrailingZeros(offsetsByHash.length);
    history = new PackingHistory(groupId);
  }

  /** Returns whether the next batch needs a new packer. */
  boolean isFull() {
    return history.getSize() > PackingHistory.MAX_BYTES / 2;
  }

  PackedEntries packEntries(Batch batch) {
    PackedEntries.Builder packed =
        PackedEntries.newBuilder()
            .setFirst(history.getSize() == 0)
            .setEntryCount(batch.getEntriesCount())
            .setStagedEntryCount(batch.getStagedEntriesCount());
    tokens.reset();
    literals.reset();
    for (List<ByteString> entries : List.of(batch.getEntriesList(), batch.getStagedEntriesList())) {
      entries.forEach(this::packEntry);
    }
    return packed
        .setTokens(deflateBytes(tokens.toByteArray()))
        .setLiterals(Bytes.wrap(literals.toByteArray()))
        .build();
  }

  private void packEntry(ByteString entry) {
    int start = history.getSize();
    history.appendBytes(entry);
    int end = history.getSize();
    ByteBuffer bytes = ByteBuffer.wrap(history.getArray());
    int literalStart = start;
    int offset = start;
    while (offset + MIN_MATCH_LENGTH <= end) {
      for (; indexedEnd < offset; indexedEnd++) {
        offsetsByHash[computeHash(bytes, indexedEnd)] = indexedEnd;
      }
      int source = offsetsByHash[computeHash(bytes, offset)];
      if (source >= offset || bytes.getLong(source) != bytes.getLong(offset)) {
        offset++;
        continue;
      }
      // The index may have lost the first offsets of the match to later collisions.
      while (offset > literalStart
          && source > 0
          && bytes.get(source - 1) == bytes.get(offset - 1)) {
        source--;
        offset--;
      }
      int length = MIN_MATCH_LENGTH;
      while (offset + length < end && bytes.get(source + length) == bytes.get(offset + length)) {
        length++;
      }
      writeLiteral(literalStart, offset);
      writeVarint(length);
      writeVarint(offset - source);
      offset += length;
      literalStart = offset;
    }
    writeLiteral(literalStart, end);
    writeVarint(0);
    history.appendDerivedIds(entry);
  }

  private void writeLiteral(int start, int end) {
    writeVarint(end - start);
    (end - start > MAX_INLINE_LITERAL_LENGTH ? literals : tokens)
        .write(history.getArray(), start, end - start);
  }

  private void writeVarint(int value) {
    int rest = value;
    for (; rest >= 0x80; rest >>>= 7) {
      tokens.write(rest | 0x80);
    }
    tokens.write(rest);
  }

  private int computeHash(ByteBuffer bytes, int offset) {
    return (int) ((bytes.getLong(offset) * HASH_MULTIPLIER) >>> hashShift);
  }

  private static ByteString deflateBytes(byte[] input) {
    Deflater deflater = new Deflater();
    try {
      deflater.setInput(input);
      deflater.finish();
      ByteArrayOutputStream output = new ByteArrayOutputStream();
      byte[] buffer = new byte[4_096];
      while (!deflater.finished()) {
        output.write(buffer, 0, deflater.deflate(buffer));
      }
      return Bytes.wrap(output.toByteArray());
    } finally {
      deflater.end();
    }
  }
}
