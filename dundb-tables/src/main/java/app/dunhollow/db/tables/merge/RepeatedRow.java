package app.dunhollow.db.tables.merge;

import static app.dunhollow.db.tables.row.MalformedDataException.checkData;

import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.row.Base;
import app.dunhollow.db.tables.row.BinaryReader;
import app.dunhollow.db.tables.row.BinaryWriter;
import app.dunhollow.db.tables.row.Cell;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Version;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The state of a row that an update repeats, because a receiver may refuse the commits of the row's
 * author after a removal. As a {@link Causality}, it reports only the values that it replaces.
 */
final class RepeatedRow implements Causality {
  /**
   * The column in which a payload has that state. It needs feature level 2, and no state has it.
   */
  static final String COLUMN_ID = "_dundb_row";

  /** Limits one state, and the offset in a payload after which no state is repeated. */
  static final int MAX_COMMIT_BYTES = 256 * 1024;

  static final RepeatedRow CAUSALITY = new RepeatedRow();

  private RepeatedRow() {}

  static ByteString encodeState(RowState state) {
    BinaryWriter writer = new BinaryWriter();
    Base base = state.base();
    writer.writeNumber(base.kind().getCode());
    List.of(base.anchor(), base.version(), base.floor())
        .forEach(version -> writeVersion(writer, version));
    writer.writeValues(new TreeMap<>(base.values()));
    new TreeMap<>(state.cells())
        .forEach(
            (columnId, cell) -> {
              writer.writeText(columnId);
              writeVersion(writer, cell.version());
              writer.writeValue(cell.value());
            });
    return writer.takeBytes();
  }

  /** Throws {@code MalformedDataException} unless {@code bytes} is the state of a visible row. */
  static RowState decodeState(ByteString bytes, BigInteger commitCount) {
    checkData(bytes.size() <= MAX_COMMIT_BYTES, "a repeated row is too large");
    BinaryReader reader = new BinaryReader(bytes);
    Supplier<Version> readVersion =
        () -> reader.readVersionWithAuthor().checkCommitCount(commitCount);
    Base base =
        new Base(
            Base.Kind.fromCode(reader.readIndex(Byte.MAX_VALUE)),
            readVersion.get(),
            readVersion.get(),
            readVersion.get(),
            reader.readValues());
    checkData(
        base.hasOwnAnchor()
            ? base.hasOrderedVersions()
            : base.equals(Base.forInsert(base.version(), base.values())),
        "a repeated row has an invalid base");
    Map<String, Cell> cells = new HashMap<>();
    while (reader.hasRemaining()) {
      cells.put(reader.readText(), new Cell(readVersion.get(), reader.readValue()));
    }
    RowState state = new RowState(base, cells);
    checkData(
        state.listColumns().stream().allMatch(id -> id.length() <= Limits.MAX_NAME_CHARACTERS),
        "a column name is too long");
    return state;
  }

  @Override
  public boolean isStoredValueConcurrent(Version version, boolean isOwn, LongSupplier lossId) {
    return true;
  }

  @Override
  public boolean isIncomingValueConcurrent(Version version) {
    return false;
  }

  private static void writeVersion(BinaryWriter writer, Version version) {
    writer.writeBytes(version.author().bytes());
    writer.writeVersion(version);
  }
}
