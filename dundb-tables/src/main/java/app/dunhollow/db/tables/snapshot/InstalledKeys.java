package app.dunhollow.db.tables.snapshot;

import app.dunhollow.db.tables.row.KeyedRow;
import app.dunhollow.db.tables.storage.RowDigests;
import com.google.protobuf.ByteString;
import java.util.List;

/**
 * A Bloom filter of the keys that an installation into empty tables has stored. Reusable chunks are
 * not in key order, so without it each row needs a lookup: a split row has several parts, and an
 * invalid snapshot can repeat any key.
 */
final class InstalledKeys {
  private static final int PROBE_COUNT = 3;

  /** A chunk has some hundred rows, so this gives about 100 bits per row. */
  private static final int WORDS_PER_CHUNK = 512;

  /** 2 MiB. From about 500,000 rows on, most segments have a false positive and need lookups. */
  private static final int MAX_WORD_COUNT = 1 << 18;

  private static final int INDEX_BITS = 24;

  private final long[] words;

  InstalledKeys(int chunkCount) {
    long wordCount = Math.min(MAX_WORD_COUNT, (chunkCount + 1L) * WORDS_PER_CHUNK);
    words = new long[Integer.highestOneBit((int) (2 * wordCount - 1))];
  }

  /** Adds the keys of {@code rows}, and returns true only if none had been added before. */
  boolean addKeys(ByteString tableId, List<KeyedRow> rows) {
    long tableHash = RowDigests.mixNumber(0, tableId.hashCode());
    boolean allNew = true;
    for (KeyedRow row : rows) {
      long hash = RowDigests.mixNumber(tableHash, row.key().hashCode());
      long unsetBits = 0;
      for (int probe = 0; probe < PROBE_COUNT; probe++) {
        int wordIndex = (int) (hash >>> 6) & (words.length - 1);
        long mask = 1L << hash;
        unsetBits |= ~words[wordIndex] & mask;
        words[wordIndex] |= mask;
        hash = Long.rotateRight(hash, INDEX_BITS);
      }
      allNew &= unsetBits != 0;
    }
    return allNew;
  }
}
