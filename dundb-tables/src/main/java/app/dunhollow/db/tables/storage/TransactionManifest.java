package app.dunhollow.db.tables.storage;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.tables.row.Base;
import app.dunhollow.db.tables.row.BinaryReader;
import app.dunhollow.db.tables.row.BinaryWriter;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.schema.SchemaChange;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Names the changes of one local transaction, without their values. A salvage needs it if damage
 * has destroyed the commit. See journal/bugs/salvage-delivers-partial-transaction.md.
 */
public final class TransactionManifest {

  /**
   * What one {@code version} wrote to a row. A schema change has an empty {@code tableId}.
   *
   * @param base has no values
   * @param columnIds those of its cells
   */
  public record Change(
      ByteString tableId, ByteString key, Version version, Base base, List<String> columnIds) {}

  private final BinaryWriter writer = new BinaryWriter();
  private final MachineId author;
  private @Nullable Change previous;
  private int changeCount;

  public TransactionManifest(MachineId author) {
    this.author = author;
    writer.writeBytes(author.bytes());
  }

  /** Reverses {@link #toByteString}. Returns no change if {@code stored} fails its checksum. */
  public static List<Change> decodeChanges(ByteString stored) {
    List<Change> changes = new ArrayList<>();
    BinaryReader reader = new BinaryReader(stored);
    if (stored.size() <= Integer.BYTES
        || (int) reader.readFixed(Integer.BYTES)
            != RowChecksums.hashBytes(stored.substring(Integer.BYTES))) {
      return changes;
    }
    MachineId author = new MachineId(reader.readBytes());
    ByteString tableId = ByteString.EMPTY;
    Version version = Version.ZERO;
    List<String> columnIds = List.of();
    Base base = Base.NONE;
    while (reader.hasRemaining()) {
      int kindNumber = (int) reader.readNumber();
      if (kindNumber > 0) {
        tableId = reader.readBytes();
        version = reader.readVersion(author);
        base = readBase(reader, Base.Kind.fromCode(kindNumber - 1), version);
        columnIds = new ArrayList<>();
        for (int count = reader.readCount(); count > 0; count--) {
          columnIds.add(reader.readText());
        }
      }
      changes.add(new Change(tableId, reader.readBytes(), version, base, columnIds));
    }
    return changes;
  }

  private static Base readBase(BinaryReader reader, Base.Kind kind, Version version) {
    Base base = new Base(kind, version, version, version, Collections.emptyMap());
    if (!base.hasOwnAnchor()) {
      return kind == Base.Kind.NONE ? Base.NONE : base;
    }
    Version anchor = reader.readVersionWithAuthor();
    Version floor = reader.readVersionWithAuthor();
    return new Base(kind, anchor, version, floor, base.values());
  }

  public void addRow(ByteString tableId, ByteString key, RowState change) {
    listChanges(tableId, key, change).forEach(this::addChange);
  }

  /** Returns the parts of a row's {@code change}, one for each of its versions. */
  public static List<Change> listChanges(ByteString tableId, ByteString key, RowState change) {
    Map<Version, List<String>> columnIds = new TreeMap<>();
    Base base = change.base().withValues(Collections.emptyMap());
    if (base.kind() != Base.Kind.NONE) {
      columnIds.put(base.version(), new ArrayList<>());
    }
    change
        .cells()
        .forEach(
            (columnId, cell) ->
                columnIds
                    .computeIfAbsent(cell.version(), version -> new ArrayList<>())
                    .add(columnId));
    List<Change> changes = new ArrayList<>(columnIds.size());
    columnIds.forEach(
        (version, ids) ->
            changes.add(
                new Change(
                    tableId,
                    key,
                    version,
                    version.equals(base.version()) ? base : Base.NONE,
                    ids)));
    return changes;
  }

  public void addSchemaChange(SchemaChange change) {
    addChange(
        new Change(ByteString.EMPTY, ByteString.EMPTY, change.version(), Base.NONE, List.of()));
  }

  /** Returns an action that removes the changes which are added from now on. */
  public Runnable markState() {
    int byteCount = writer.getSize();
    int initialChangeCount = changeCount;
    return () -> {
      writer.truncate(byteCount);
      changeCount = initialChangeCount;
      previous = null;
    };
  }

  int getChangeCount() {
    return changeCount;
  }

  ByteString toByteString() {
    ByteString content = writer.toByteString();
    BinaryWriter checksum = new BinaryWriter();
    checksum.writeFixed(RowChecksums.hashBytes(content), Integer.BYTES);
    return checksum.takeBytes().concat(content);
  }

  private void addChange(Change change) {
    if (!change.version().author().equals(author)) {
      return;
    }
    if (previous != null
        && previous.tableId().equals(change.tableId())
        && previous.version().equals(change.version())
        && previous.base().equals(change.base())
        && previous.columnIds().equals(change.columnIds())) {
      writer.writeNumber(0);
    } else {
      Base base = change.base();
      writer.writeNumber(base.kind().getCode() + 1L);
      writer.writeBytes(change.tableId());
      writer.writeVersion(change.version());
      if (base.hasOwnAnchor()) {
        for (Version version : List.of(base.anchor(), base.floor())) {
          writer.writeBytes(version.author().bytes());
          writer.writeVersion(version);
        }
      }
      writer.writeNumber(change.columnIds().size());
      change.columnIds().forEach(writer::writeText);
    }
    writer.writeBytes(change.key());
    previous = change;
    changeCount++;
  }
}
