package app.dunhollow.db.tables.storage;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.tables.row.Base;
import app.dunhollow.db.tables.row.BinaryReader;
import app.dunhollow.db.tables.row.BinaryWriter;
import app.dunhollow.db.tables.row.Cell;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.schema.Column;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Encodes what a {@link RowState} has beyond its visible SQLite row: versions, and the values that
 * are hidden, belong to unknown columns, or would be altered by a column's affinity.
 */
final class RowMetadata {
  /** Where the value of a SQLite column comes from. */
  private static final int ELSEWHERE = 0;

  private static final int FROM_BASE = 1;
  private static final int FROM_CELL = 2;

  private final IdDictionary ids;

  RowMetadata(IdDictionary ids) {
    this.ids = ids;
  }

  /** {@code columns} are those of the row in SQLite, and empty if there is no such row. */
  ByteString encodeState(RowState state, List<Column> columns) {
    BinaryWriter writer = new BinaryWriter();
    Base base = state.base();
    writer.writeNumber(base.kind().getCode());
    writeVersion(writer, base.version());
    if (base.hasOwnAnchor()) {
      writeVersion(writer, base.anchor());
      writeVersion(writer, base.floor());
    }
    Map<String, @Nullable Object> otherValues = new HashMap<>(base.values());
    Map<String, Cell> otherCells = new HashMap<>(state.cells());
    writer.writeNumber(columns.size());
    for (Column column : columns) {
      Cell cell = state.findVisibleCell(column.id());
      if (cell == null || !column.affinity().preservesValue(cell.value())) {
        writer.writeNumber(ELSEWHERE);
      } else if (cell.version().isAfter(base.floor()) && otherCells.remove(column.id(), cell)) {
        writer.writeNumber(FROM_CELL);
        writeVersion(writer, cell.version());
      } else {
        writer.writeNumber(FROM_BASE);
        otherValues.remove(column.id());
      }
    }
    writer.writeValues(otherValues);
    otherCells.forEach(
        (column, cell) -> {
          writer.writeText(column);
          writeVersion(writer, cell.version());
          writer.writeValue(cell.value());
        });
    return writer.toByteString();
  }

  /** {@code row} starts with the value columns of the SQLite row, if there is one. */
  RowState decodeState(ByteString metadata, List<Column> columns, List<@Nullable Object> row) {
    BinaryReader reader = new BinaryReader(metadata);
    Base.Kind kind = Base.Kind.fromCode(reader.readIndex(Byte.MAX_VALUE));
    Version version = readVersion(reader);
    Map<String, @Nullable Object> values = new HashMap<>();
    Base base = new Base(kind, version, version, version, values);
    if (base.hasOwnAnchor()) {
      base = new Base(kind, readVersion(reader), version, readVersion(reader), values);
    }
    Map<String, Cell> cells = new HashMap<>();
    int columnCount = reader.readIndex(columns.size() + 1);

    for (int index = 0; index < columnCount; index++) {
      int source = reader.readIndex(FROM_CELL + 1);
      if (source == FROM_BASE) {
        values.put(columns.get(index).id(), row.get(index));
      } else if (source == FROM_CELL) {
        cells.put(columns.get(index).id(), new Cell(readVersion(reader), row.get(index)));
      }
    }
    values.putAll(reader.readValues());
    while (reader.hasRemaining()) {
      cells.put(reader.readText(), new Cell(readVersion(reader), reader.readValue()));
    }
    return new RowState(base, cells);
  }

  private void writeVersion(BinaryWriter writer, Version version) {
    writer.writeNumber(ids.assignNumber(version.author().bytes()));
    writer.writeVersion(version);
  }

  private Version readVersion(BinaryReader reader) {
    return reader.readVersion(new MachineId(ids.getId(reader.readIndex(ids.getSize()))));
  }
}
