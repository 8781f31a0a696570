package app.dunhollow.db.tables.snapshot.column;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.tables.row.Compression;
import app.dunhollow.db.tables.snapshot.format.ColumnBlock;
import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Encodes columns into blocks. All columns of a block share its streams, so a short column costs a
 * few bytes and no compression frame of its own. A column's length is not written.
 */
public final class ColumnWriter {
  private final ByteArrayOutputStream codes = new ByteArrayOutputStream();
  private final ByteArrayOutputStream literals = new ByteArrayOutputStream();
  private final List<ByteString> blobs = new ArrayList<>();
  private final TextWriter textWriter;
  private BitWriter bits = new BitWriter();
  private long valueBytes;

  public ColumnWriter(Vocabulary vocabulary) {
    textWriter = new TextWriter(vocabulary, codes, literals);
  }

  /** Returns about how many bits {@link #writeIntegers} takes for {@code values}. */
  public static long measureIntegers(long[] values) {
    return IntegerCodec.measureIntegers(values);
  }

  public void writeCount(int count) {
    bits.writeNumber(count);
  }

  public void writeIntegers(long[] values) {
    IntegerCodec.writeIntegers(bits, values);
  }

  /** Writes values that are each null, a Long, a Double, a String or a ByteString. */
  public void writeValues(List<? extends @Nullable Object> values) {
    if (values.isEmpty()) {
      return;
    }
    Map<@Nullable Object, Integer> occurrenceCounts = new LinkedHashMap<>();
    for (Object value : values) {
      occurrenceCounts.merge(value, 1, Integer::sum);
      valueBytes += ColumnReader.measureValue(value);
    }
    boolean usesDictionary = isDictionaryShorter(values, occurrenceCounts.size());
    bits.writeBits(usesDictionary ? 1 : 0, 1);
    if (!usesDictionary) {
      writeTaggedValues(values);
      return;
    }
    List<@Nullable Object> dictionary = new ArrayList<>(occurrenceCounts.keySet());
    dictionary.sort(Comparator.comparing(occurrenceCounts::get).reversed());
    Map<@Nullable Object, Integer> indexes = new HashMap<>();
    dictionary.forEach(value -> indexes.put(value, indexes.size()));
    writeCount(dictionary.size());
    writeTaggedValues(dictionary);
    writeIntegers(values.stream().mapToLong(indexes::get).toArray());
  }

  /** Returns the byte limit that a {@link ColumnReader} needs for the open block. */
  public long getValueBytes() {
    return valueBytes;
  }

  /** Returns the block of the columns since the previous call. */
  public ByteString finishBlock() {
    ColumnBlock block =
        ColumnBlock.newBuilder()
            .setBits(Bytes.wrap(bits.finish()))
            .setCodes(Compression.compressBytes(codes.toByteArray()))
            .setLiterals(Compression.compressBytes(literals.toByteArray()))
            .setBlobs(Compression.compressBytes(ByteString.copyFrom(blobs).toByteArray()))
            .build();
    bits = new BitWriter();
    codes.reset();
    literals.reset();
    blobs.clear();
    valueBytes = 0;
    return block.toByteString();
  }

  /** An index costs about as much as a packed number, and much less than a text or a blob. */
  private static boolean isDictionaryShorter(
      List<? extends @Nullable Object> values, int distinctCount) {
    long nonNullCount = values.stream().filter(Objects::nonNull).count();
    return values.stream().anyMatch(Number.class::isInstance)
        ? distinctCount <= nonNullCount / 4
        : distinctCount <= nonNullCount * 3 / 4;
  }

  private void writeTaggedValues(List<? extends @Nullable Object> values) {
    Map<ValueKind, List<Object>> valuesByKind = new EnumMap<>(ValueKind.class);
    long[] tags = new long[values.size()];
    for (int index = 0; index < tags.length; index++) {
      ValueKind kind = ValueKind.classifyValue(values.get(index));
      tags[index] = ValueKind.BY_TAG.indexOf(kind);
      valuesByKind.computeIfAbsent(kind, key -> new ArrayList<>()).add(values.get(index));
    }
    writeIntegers(tags);
    valuesByKind.forEach(this::writeValuesOfKind);
  }

  private void writeValuesOfKind(ValueKind kind, List<Object> values) {
    switch (kind) {
      case NULL -> {}
      case INTEGER -> writeAsIntegers(values, value -> (Long) value);
      case DECIMAL -> writeAsIntegers(values, value -> ValueKind.toDecimal((Double) value));
      case REAL -> writeAsIntegers(values, value -> Double.doubleToRawLongBits((Double) value));
      case TEXT -> values.forEach(value -> textWriter.writeText((String) value));
      case LOWER_CASE_UUID, UPPER_CASE_UUID -> UuidCodec.writeUuids(bits, values);
      case BLOB -> {
        writeAsIntegers(values, value -> ((ByteString) value).size());
        values.forEach(value -> blobs.add((ByteString) value));
      }
    }
  }

  private void writeAsIntegers(List<Object> values, ToLongFunction<Object> converter) {
    writeIntegers(values.stream().mapToLong(converter).toArray());
  }
}
