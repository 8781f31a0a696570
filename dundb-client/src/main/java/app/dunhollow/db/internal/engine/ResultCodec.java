package app.dunhollow.db.internal.engine;

import app.dunhollow.db.QueryResult;
import app.dunhollow.db.Row;
import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.tables.row.BinaryReader;
import app.dunhollow.db.tables.row.BinaryWriter;
import app.dunhollow.db.tables.row.Values;
import com.google.protobuf.ByteString;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The binary form of statement results, in the primitives of docs/format-tables.md. */
public final class ResultCodec {
  private ResultCodec() {}

  /** Returns a hash that is equal exactly for equal results. */
  public static ByteString hashResult(QueryResult result) {
    MessageDigest digest = Hashes.createDigest();
    BinaryWriter writer = new BinaryWriter();
    writeResult(writer, result, () -> writer.drainTo(digest));
    writer.drainTo(digest);
    return ByteString.copyFrom(digest.digest());
  }

  static void writeResult(BinaryWriter writer, QueryResult result, Runnable afterRow) {
    writer.writeNumber(result.changedRowCount());
    writer.writeNumber(result.columns().size());
    result.columns().forEach(writer::writeText);
    writer.writeNumber(result.rows().size());
    for (Row row : result.rows()) {
      row.getValues().forEach(value -> writer.writeValue(Values.fromJdbc(value)));
      afterRow.run();
    }
  }

  static QueryResult readResult(BinaryReader reader) {
    long changedRowCount = reader.readNumber();
    String[] names = new String[reader.readCount()];
    Arrays.setAll(names, index -> reader.readText());
    List<String> columns = List.of(names);
    List<Row> rows = new ArrayList<>();
    for (long remaining = reader.readNumber(); remaining > 0; remaining--) {
      @Nullable Object[] values = new Object[names.length];
      for (int index = 0; index < values.length; index++) {
        values[index] = Values.toJdbc(reader.readValue());
      }
      rows.add(new Row(columns, values));
    }
    return new QueryResult(columns, rows, changedRowCount);
  }
}
