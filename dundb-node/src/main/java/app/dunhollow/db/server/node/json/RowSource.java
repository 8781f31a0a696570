package app.dunhollow.db.server.node.json;

import app.dunhollow.db.Row;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.util.Arrays;
import java.util.Base64;
import java.util.Iterator;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Writes a large row in slices, because its JSON can take six times the memory of its values. */
final class RowSource {
  /** A multiple of 3, so that Base64 pads only the last slice. */
  private static final int SLICE_LENGTH = 48 * 1024;

  private RowSource() {}

  static JsonSource ofRow(Row row) {
    long length = 0;
    for (Object value : row.getValues()) {
      length += value instanceof String text ? text.length() : 0;
      length += value instanceof byte[] blob ? blob.length : 0;
    }
    if (length <= SLICE_LENGTH) {
      return JsonSource.ofValue(row);
    }
    Iterator<@Nullable Object> values = row.getValues().iterator();
    return JsonSource.ofSequence(
        JsonGenerator::writeStartArray,
        () -> values.hasNext() ? ofValue(values.next()) : null,
        JsonGenerator::writeEndArray);
  }

  private static JsonSource ofValue(@Nullable Object value) {
    if (value instanceof String text) {
      return ofSlices("\"", text.length(), (start, end) -> escapeText(text, start, end), "\"");
    }
    if (value instanceof byte[] blob) {
      return ofSlices(
          "{\"base64\":\"",
          blob.length,
          (start, end) -> Base64.getEncoder().encodeToString(Arrays.copyOfRange(blob, start, end)),
          "\"}");
    }
    return JsonSource.ofPart(json -> json.writeObject(value));
  }

  /** A surrogate pair on a boundary goes into the earlier slice. */
  private static String escapeText(String text, int start, int end) {
    String slice = text.substring(skipLowSurrogate(text, start), skipLowSurrogate(text, end));
    return new String(JsonStringEncoder.getInstance().quoteAsString(slice));
  }

  private static int skipLowSurrogate(String text, int index) {
    return index < text.length() && Character.isLowSurrogate(text.charAt(index))
        ? index + 1
        : index;
  }

  private static JsonSource ofSlices(
      String prefix, int length, SliceEncoder encoder, String suffix) {
    AtomicInteger nextStart = new AtomicInteger();
    return JsonSource.ofSequence(
        json -> json.writeRawValue(prefix),
        () -> {
          int start = nextStart.getAndAdd(SLICE_LENGTH);
          int end = Math.min(start + SLICE_LENGTH, length);
          return start < end
              ? JsonSource.ofPart(json -> json.writeRaw(encoder.encodeSlice(start, end)))
              : null;
        },
        json -> json.writeRaw(suffix));
  }

  private interface SliceEncoder {
    String encodeSlice(int start, int end);
  }
}
