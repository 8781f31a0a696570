package app.dunhollow.db.server.node.json;

import app.dunhollow.db.Cursor;
import app.dunhollow.db.QueryResult;
import app.dunhollow.db.Row;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** JSON that is written in parts of at most one row, so that it is never in memory as a whole. */
public interface JsonSource {
  /** Writes the next part, and returns whether to call again. */
  boolean writePart(JsonGenerator json) throws IOException;

  /** One part. */
  interface Part {
    void writeTo(JsonGenerator json) throws IOException;
  }

  static JsonSource ofPart(Part part) {
    return json -> {
      part.writeTo(json);
      return false;
    };
  }

  /** Returns the source of any value that {@link JsonOutput} can write. */
  static JsonSource ofValue(Object value) {
    if (value instanceof QueryResult result) {
      Iterator<Row> rows = result.rows().iterator();
      return ofRows(
          result.columns(),
          () -> rows.hasNext() ? rows.next() : null,
          json -> json.writeNumberField("changed_rows", result.changedRowCount()));
    }
    return ofPart(json -> json.writeObject(value));
  }

  static JsonSource ofCursor(Cursor cursor) {
    return ofRows(cursor.getColumns(), cursor::readRow, json -> {});
  }

  /** Returns {@code head}, then the {@code elements} up to the first null, then {@code tail}. */
  static JsonSource ofSequence(Part head, Supplier<@Nullable JsonSource> elements, Part tail) {
    return new JsonSource() {
      private @Nullable JsonSource current = ofPart(head);

      @Override
      public boolean writePart(JsonGenerator json) throws IOException {
        if (current == null) {
          tail.writeTo(json);
          return false;
        }
        if (!current.writePart(json)) {
          // Frees a row before the wait for the memory of the next.
          current = null;
          current = elements.get();
        }
        return true;
      }
    };
  }

  private static JsonSource ofRows(
      List<String> columns, Supplier<@Nullable Row> rows, Part lastFields) {
    return ofSequence(
        json -> {
          json.writeStartObject();
          json.writeObjectField("columns", columns);
          json.writeArrayFieldStart("rows");
        },
        () -> {
          Row row = rows.get();
          return row == null ? null : RowSource.ofRow(row);
        },
        json -> {
          json.writeEndArray();
          lastFields.writeTo(json);
          json.writeEndObject();
        });
  }
}
