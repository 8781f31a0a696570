package app.dunhollow.db.tables.storage;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.tables.row.Base;
import app.dunhollow.db.tables.row.BinaryReader;
import app.dunhollow.db.tables.row.BinaryWriter;
import app.dunhollow.db.tables.row.Cell;
import app.dunhollow.db.tables.row.Increments;
import app.dunhollow.db.tables.row.MalformedDataException;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.schema.Column;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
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

  /** Precedes the checksum. Metadata of format version 2 starts with a base kind instead. */
  private static final byte CHECKSUM_TAG = 0x7F;

  private static final int HEADER_BYTES = 1 + Integer.BYTES;

  private final IdDictionary ids;

  /** The metadata that all plain inserts of the latest commit share. */
  private ByteString plainInsertMetadata = ByteString.EMPTY;

  private Version plainInsertVersion = Version.ZERO;

  RowMetadata(IdDictionary ids) {
    this.ids = ids;
  }

  static boolean hasChecksum(ByteString metadata) {
    return metadata.byteAt(0) == CHECKSUM_TAG;
  }

  static int readChecksum(ByteString metadata) {
    return (int) (new BinaryReader(metadata).readFixed(HEADER_BYTES) >>> Byte.SIZE);
  }

  /** {@code columns} are those of the row in SQLite, and empty if there is no such row. */
  ByteString encodeState(RowState state, int checksum, List<Column> columns) {
    ByteString body = encodeBody(state, columns);
    byte[] metadata = new byte[HEADER_BYTES + body.size()];
    ByteBuffer.wrap(metadata).order(ByteOrder.LITTLE_ENDIAN).put(CHECKSUM_TAG).putInt(checksum);
    body.copyTo(metadata, HEADER_BYTES);
    return Bytes.wrap(metadata);
  }

  private ByteString encodeBody(RowState state, List<Column> columns) {
    if (!isPlainInsert(state, columns)) {
      return encodeAnyState(state, columns, /* isPlain= */ false);
    }
    Version version = state.base().version();
    if (version.compareTo(plainInsertVersion) != 0 || plainInsertMetadata.isEmpty()) {
      plainInsertMetadata = encodeAnyState(state, columns, /* isPlain= */ true);
      plainInsertVersion = version;
    }
    return plainInsertMetadata;
  }

  /** Returns whether the metadata of {@code state} depends on its version alone. */
  private static boolean isPlainInsert(RowState state, List<Column> columns) {
    Map<String, @Nullable Object> values = state.base().values();
    boolean plain = state.isPlainInsert() && !columns.isEmpty() && values.size() == columns.size();
    for (int index = 0; plain && index < columns.size(); index++) {
      Column column = columns.get(index);
      Object value = values.get(column.id());
      plain =
          !column.isCounter()
              && (value == null
                  ? values.containsKey(column.id())
                  : column.affinity().preservesValue(value));
    }
    return plain;
  }

  private ByteString encodeAnyState(RowState state, List<Column> columns, boolean isPlain) {
    BinaryWriter writer = new BinaryWriter();
    Base base = state.base();
    writer.writeNumber(base.kind().getCode());
    writeVersion(writer, base.version());
    if (base.hasOwnAnchor()) {
      writeVersion(writer, base.anchor());
      writeVersion(writer, base.floor());
    }
    if (columns.isEmpty() && base.values().isEmpty() && state.cells().isEmpty()) {
      return writer.toByteString();
    }
    int[] sources = new int[columns.size()];
    int otherCount = base.values().size() + state.cells().size();
    boolean hasIncrements = state.cells().containsKey(Increments.COLUMN_ID);
    writer.writeNumber(columns.size());
    for (int index = 0; index < sources.length; index++) {
      Column column = columns.get(index);
      sources[index] = isPlain ? FROM_BASE : findSource(state, column, hasIncrements);
      otherCount -= sources[index] == ELSEWHERE ? 0 : 1;
      writer.writeNumber(sources[index]);
      if (sources[index] == FROM_CELL) {
        writeVersion(writer, requireNonNull(state.cells().get(column.id())).version());
      }
    }
    if (otherCount == 0) {
      writer.writeNumber(0);
    } else {
      writeOtherValues(writer, state, columns, sources);
    }
    return writer.toByteString();
  }

  private static int findSource(RowState state, Column column, boolean hasIncrements) {
    Cell cell = state.findVisibleCell(column.id());
    if (cell == null
        || !column.affinity().preservesValue(cell.value())
        || column.isCounter()
        || (hasIncrements && Increments.findSum(state, column.id()) != null)) {
      return ELSEWHERE;
    }
    Cell update = state.cells().get(column.id());
    return update != null && update.version().isAfter(state.base().floor()) ? FROM_CELL : FROM_BASE;
  }

  private void writeOtherValues(
      BinaryWriter writer, RowState state, List<Column> columns, int[] sources) {
    Map<String, @Nullable Object> otherValues = new HashMap<>(state.base().values());
    Map<String, Cell> otherCells = new HashMap<>(state.cells());
    for (int index = 0; index < sources.length; index++) {
      if (sources[index] == FROM_CELL) {
        otherCells.remove(columns.get(index).id());
      } else if (sources[index] == FROM_BASE) {
        otherValues.remove(columns.get(index).id());
      }
    }
    writer.writeValues(otherValues);
    otherCells.forEach(
        (column, cell) -> {
          writer.writeText(column);
          writeVersion(writer, cell.version());
          writer.writeValue(cell.value());
        });
  }

  /** {@code row} starts with the value columns of the SQLite row, if there is one. */
  RowState decodeState(ByteString metadata, List<Column> columns, List<@Nullable Object> row) {
    BinaryReader reader = new BinaryReader(metadata);
    if (hasChecksum(metadata)) {
      reader.readFixed(HEADER_BYTES);
    }
    Base.Kind kind = Base.Kind.fromCode(reader.readIndex(Byte.MAX_VALUE));
    Version version = readVersion(reader);
    Map<String, @Nullable Object> values = new HashMap<>();
    Base base = new Base(kind, version, version, version, values);
    if (base.hasOwnAnchor()) {
      base = new Base(kind, readVersion(reader), version, readVersion(reader), values);
    }
    Map<String, Cell> cells = new HashMap<>();
    if (!reader.hasRemaining()) {
      return new RowState(base, cells);
    }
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

  /**
   * Parses {@code metadata} without its row. Throws {@link MalformedDataException} on other input.
   */
  static RowSummary summarizeState(ByteString metadata) {
    BinaryReader reader = new BinaryReader(metadata);
    int checksum = (int) (reader.readFixed(HEADER_BYTES) >>> Byte.SIZE);
    Base.Kind kind = Base.Kind.fromCode(reader.readIndex(Byte.MAX_VALUE));
    long timestamp = readVersionTimestamp(reader);
    long baseHash = RowDigests.hashVersion(timestamp, reader.readNumber());
    if (kind == Base.Kind.SEED || kind == Base.Kind.INSERT_IF_ABSENT) {
      hashVersion(reader);
      hashVersion(reader);
    }
    long cellSum = reader.hasRemaining() ? hashCells(reader) : 0;
    return new RowSummary(
        kind != Base.Kind.NONE && kind != Base.Kind.DELETE,
        timestamp,
        checksum,
        RowDigests.combineHashes(checksum, baseHash, cellSum));
  }

  private static long hashCells(BinaryReader reader) {
    long cellSum = 0;
    for (int count = reader.readCount(); count > 0; count--) {
      cellSum += reader.readNumber() == FROM_CELL ? hashVersion(reader) : 0;
    }
    for (int count = reader.readCount(); count > 0; count--) {
      reader.readBytes();
      reader.readValue();
    }
    while (reader.hasRemaining()) {
      String columnId = reader.readText();
      cellSum += hashVersion(reader) + RowDigests.hashIncrements(columnId, reader.readValue());
    }
    return cellSum;
  }

  /** Returns the timestamp of {@link #summarizeState}. */
  static long readTimestamp(ByteString metadata) {
    BinaryReader reader = new BinaryReader(metadata);
    reader.readFixed(HEADER_BYTES);
    reader.readNumber();
    return readVersionTimestamp(reader);
  }

  private static long hashVersion(BinaryReader reader) {
    return RowDigests.hashVersion(readVersionTimestamp(reader), reader.readNumber());
  }

  /** Reads a local version up to its salt. */
  private static long readVersionTimestamp(BinaryReader reader) {
    reader.readNumber();
    long timestamp = reader.readNumber();
    if (timestamp == Long.MAX_VALUE) {
      reader.readBytes();
    }
    return timestamp;
  }
}
