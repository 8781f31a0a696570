package app.dunhollow.db.tables.snapshot.column;

import static app.dunhollow.db.tables.row.MalformedDataException.checkRange;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.tables.row.Compression;
import app.dunhollow.db.tables.row.MalformedDataException;
import app.dunhollow.db.tables.snapshot.format.ColumnBlock;
import app.dunhollow.db.tables.storage.RowChecksums;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Reverses {@link ColumnWriter} for one untrusted block. Malformed input causes a {@link
 * MalformedDataException}. Memory is bounded by the byte limit and by the requested counts.
 */
public final class ColumnReader {
  /** A token of one byte takes up to two bytes in a stream, and so does the end of a text. */
  private static final int MAX_STREAM_EXPANSION = 2;

  private final BitReader bits;
  private final TextReader textReader;
  private ByteString remainingBlobs;
  private final ByteString historyFrame;
  private int remainingBytes;

  /** Opens a block whose values have a total {@link #measureValue} of at most {@code maxBytes}. */
  public ColumnReader(Vocabulary vocabulary, ByteString blockBytes, int maxBytes) {
    ColumnBlock block;
    try {
      block = ColumnBlock.parseFrom(blockBytes);
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedDataException("Malformed column block", e);
    }
    bits = new BitReader(block.getBits().toByteArray());
    textReader =
        new TextReader(
            vocabulary,
            Compression.decompressBytes(block.getCodes(), MAX_STREAM_EXPANSION * maxBytes),
            Compression.decompressBytes(block.getLiterals(), MAX_STREAM_EXPANSION * maxBytes));
    remainingBlobs = Bytes.wrap(Compression.decompressBytes(block.getBlobs(), maxBytes));
    remainingBytes = maxBytes;
    historyFrame = block.getHistories();
    MalformedDataException.checkData(
        RowChecksums.hashBytes(historyFrame) == block.getHistoryChecksum(),
        "The histories do not match their checksum");
  }

  public ByteString getHistoryFrame() {
    return historyFrame;
  }

  /**
   * Returns what {@code value} counts toward a block's limit: 8, plus the bytes of a text or blob.
   */
  public static int measureValue(@Nullable Object value) {
    if (value instanceof String text) {
      return Long.BYTES + text.getBytes(StandardCharsets.UTF_8).length;
    }
    return Long.BYTES + (value instanceof ByteString blob ? blob.size() : 0);
  }

  public int readCount(int limit) {
    return checkRange("Count", bits.readNumber(), limit);
  }

  public long[] readIntegers(int count) {
    return IntegerCodec.readIntegers(bits, count);
  }

  public @Nullable Object[] readValues(int count) {
    consumeBytes((long) count * Long.BYTES);
    if (count == 0 || bits.readBits(1) == 0) {
      return readTaggedValues(count);
    }
    int bytesBeforeDictionary = remainingBytes;
    Object[] dictionary = readTaggedValues(readCount(count));
    remainingBytes = bytesBeforeDictionary;
    long[] indexes = readIntegers(count);
    long[] occurrenceCounts = new long[dictionary.length];
    Object[] values = new Object[count];
    for (int index = 0; index < count; index++) {
      int dictionaryIndex = checkRange("Dictionary index", indexes[index], dictionary.length - 1);
      values[index] = dictionary[dictionaryIndex];
      occurrenceCounts[dictionaryIndex]++;
    }
    for (int index = 0; index < dictionary.length; index++) {
      consumeBytes(occurrenceCounts[index] * (measureValue(dictionary[index]) - Long.BYTES));
    }
    return values;
  }

  private Object[] readTaggedValues(int count) {
    long[] tags = readIntegers(count);
    int[] countsByTag = new int[ValueKind.BY_TAG.size()];
    for (long tag : tags) {
      countsByTag[checkRange("Value tag", tag, countsByTag.length - 1)]++;
    }
    Object[][] valuesByTag = new Object[countsByTag.length][];
    for (int tag = 0; tag < countsByTag.length; tag++) {
      if (countsByTag[tag] > 0) {
        valuesByTag[tag] = readValuesOfKind(ValueKind.BY_TAG.get(tag), countsByTag[tag]);
      }
    }
    Object[] values = new Object[count];
    for (int index = count - 1; index >= 0; index--) {
      int tag = (int) tags[index];
      values[index] = valuesByTag[tag][--countsByTag[tag]];
    }
    return values;
  }

  private Object[] readValuesOfKind(ValueKind kind, int count) {
    Object[] values = new Object[count];
    switch (kind) {
      case NULL -> {}
      case LOWER_CASE_UUID, UPPER_CASE_UUID ->
          values = UuidCodec.readUuids(bits, count, kind == ValueKind.UPPER_CASE_UUID);
      case TEXT -> {
        for (int index = 0; index < count; index++) {
          values[index] = textReader.readText(remainingBytes);
          consumeBytes(textReader.getLastTextBytes());
        }
      }
      case INTEGER, DECIMAL, REAL, BLOB -> {
        long[] integers = readIntegers(count);
        for (int index = 0; index < count; index++) {
          values[index] = convertInteger(kind, integers[index]);
        }
      }
    }
    return values;
  }

  private Object convertInteger(ValueKind kind, long integer) {
    return switch (kind) {
      case DECIMAL -> ValueKind.fromDecimal(integer);
      case REAL -> decodeReal(integer);
      case BLOB -> readBlob(checkRange("Blob size", integer, remainingBlobs.size()));
      default -> integer;
    };
  }

  private static double decodeReal(long bits) {
    double real = Double.longBitsToDouble(bits);
    if (Double.isNaN(real)) {
      throw new MalformedDataException("Real value is NaN, which SQLite cannot store");
    }
    return real;
  }

  private ByteString readBlob(int byteCount) {
    consumeBytes(byteCount);
    ByteString blob = remainingBlobs.substring(0, byteCount);
    remainingBlobs = remainingBlobs.substring(byteCount);
    return blob;
  }

  private void consumeBytes(long byteCount) {
    remainingBytes -= checkRange("Size of values", byteCount, remainingBytes);
  }
}
