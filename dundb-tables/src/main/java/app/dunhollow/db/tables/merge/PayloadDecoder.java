package app.dunhollow.db.tables.merge;

import static app.dunhollow.db.tables.row.MalformedDataException.checkData;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.row.Base;
import app.dunhollow.db.tables.row.BinaryReader;
import app.dunhollow.db.tables.row.Cell;
import app.dunhollow.db.tables.row.Compression;
import app.dunhollow.db.tables.row.ErasedKeys;
import app.dunhollow.db.tables.row.Increments;
import app.dunhollow.db.tables.row.MalformedDataException;
import app.dunhollow.db.tables.row.RetainedRow;
import app.dunhollow.db.tables.row.RowKeys;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.SchemaChange;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reverses {@link PayloadEncoder}. Its verdict depends on the bytes alone. */
public final class PayloadDecoder implements Iterator<RowUpdate> {
  /**
   * A commit with more values or bytes is decoded twice, because its rows would strain the heap.
   */
  private static final int MAX_RETAINED_VALUES = 200_000;

  private static final int MAX_RETAINED_BYTES = 4 * 1024 * 1024;

  /** No history has a longer commit count. */
  private static final int MAX_COMMIT_COUNT_BYTES = 16;

  private final BinaryReader reader;

  private final MachineId author;
  private final BigInteger commitCount;
  private final List<ByteString> tableIds = new ArrayList<>();
  private final List<String> columns = new ArrayList<>();
  private final List<Version> versions = new ArrayList<>();
  private ColumnLayout layout = new ColumnLayout(List.of());
  private int rowCount;

  /** An erased key yields two changes. */
  private @Nullable RowUpdate secondUpdate;

  private int valueCount;

  private PayloadDecoder(ByteString encodedRows, MachineId author, BigInteger commitCount) {
    this.commitCount = commitCount;
    this.reader = new BinaryReader(encodedRows);

    this.author = author;
  }

  /**
   * Throws {@link MalformedDataException} unless {@code bytes} is a valid commit of {@code author}.
   */
  public static CommitPayload decodePayload(ByteString bytes, MachineId author) {
    checkData(!bytes.isEmpty(), "the commit cannot be decrypted");
    BinaryReader prefix = new BinaryReader(bytes);
    BigInteger commitCount = readCommitCount(bytes, prefix);
    long format = prefix.readFixed(1);
    if (format == CommitPayload.DERIVED_FORMAT) {
      format = prefix.readFixed(1);
    }
    List<SchemaChange> dependencies = List.of();
    if (format == CommitPayload.DEPENDENT_FORMAT) {
      dependencies = readDependencies(prefix, commitCount);
      format = prefix.readFixed(1);
    }
    boolean revised = format == CommitPayload.REVISED_FORMAT;
    boolean extended = revised || format == CommitPayload.EXTENDED_FORMAT;
    if (extended) {
      format = prefix.readFixed(1);
    }
    checkData(
        format == CommitPayload.PLAIN_FORMAT || format == CommitPayload.COMPRESSED_FORMAT,
        "unknown payload format");
    ByteString body = prefix.readRemainder();
    if (format == CommitPayload.COMPRESSED_FORMAT) {
      body = Bytes.wrap(Compression.decompressBytes(body, Limits.MAX_COMMIT_BYTES));
    }
    CommitPayload payload = readPayload(new BinaryReader(body), author, commitCount, dependencies);
    checkData(
        (extended || !SchemaChange.hasExtendedDefinition(payload.schemaChanges()))
            && (revised || !SchemaChange.hasRevision(payload.schemaChanges())),
        "invalid definition for the payload format");
    return payload;
  }

  /** Returns whether {@code bytes} has a format byte that a later release has defined. */
  public static boolean hasUnknownFormat(ByteString bytes) {
    try {
      BinaryReader prefix = new BinaryReader(bytes);
      readCommitCount(bytes, prefix);
      return prefix.readFixed(1) > CommitPayload.LATEST_FORMAT;
    } catch (MalformedDataException e) {
      return false;
    }
  }

  /** Returns how many commits a history needs before {@code bytes} applies; 0 if it is invalid. */
  public static BigInteger readRequiredCommitCount(ByteString bytes) {
    try {
      return readCommitCount(bytes, new BinaryReader(bytes));
    } catch (MalformedDataException e) {
      return BigInteger.ZERO;
    }
  }

  private static BigInteger readCommitCount(ByteString bytes, BinaryReader prefix) {
    if (bytes.isEmpty() || bytes.byteAt(0) != CommitPayload.COUNTED_FORMAT) {
      return BigInteger.ZERO;
    }
    prefix.readFixed(1);
    ByteString count = prefix.readBytes();
    checkData(count.size() <= MAX_COMMIT_COUNT_BYTES, "the required commit count is too long");
    return new BigInteger(1, count.toByteArray());
  }

  private static List<SchemaChange> readDependencies(BinaryReader prefix, BigInteger commitCount) {
    List<SchemaChange> dependencies = new ArrayList<>();
    for (int count = prefix.readIndex(Limits.MAX_SCHEMA_OBJECTS + 1); count > 0; count--) {
      ByteString author = prefix.copyBytes();
      checkData(author.size() == MachineId.LENGTH, "invalid author of a dependency");
      SchemaChange change = SchemaChange.readFrom(prefix, new MachineId(author));
      checkData(!change.dropped(), "a dependency is a drop");
      change.version().checkCommitCount(commitCount);
      dependencies.add(change);
    }
    return dependencies;
  }

  private static CommitPayload readPayload(
      BinaryReader reader,
      MachineId author,
      BigInteger commitCount,
      List<SchemaChange> dependencies) {
    String groupName = reader.readValue() instanceof String name ? name : null;
    List<SchemaChange> schemaChanges = new ArrayList<>();
    for (int count = reader.readIndex(Limits.MAX_SCHEMA_OBJECTS + 1); count > 0; count--) {
      schemaChanges.add(SchemaChange.readFrom(reader, author));
    }
    schemaChanges.forEach(change -> change.version().checkCommitCount(commitCount));

    ByteString encodedRows = reader.readRemainder();
    Supplier<PayloadDecoder> createDecoder =
        () -> new PayloadDecoder(encodedRows, author, commitCount);
    PayloadDecoder decoder = createDecoder.get();
    List<RowUpdate> rows = new ArrayList<>();
    boolean isLarge = encodedRows.size() > MAX_RETAINED_BYTES;
    while (decoder.hasNext()) {
      rows.add(decoder.next());
      isLarge |= decoder.valueCount > MAX_RETAINED_VALUES;
      if (isLarge) {
        rows.clear();
      }
    }
    return new CommitPayload(
        groupName, dependencies, schemaChanges, isLarge ? createDecoder::get : rows);
  }

  @Override
  public boolean hasNext() {
    return secondUpdate != null || reader.hasRemaining();
  }

  @Override
  public RowUpdate next() {
    if (secondUpdate != null) {
      RowUpdate update = secondUpdate;
      secondUpdate = null;
      return update;
    }
    checkData(++rowCount <= Limits.MAX_COMMIT_ROWS, "too many rows");
    ByteString tableId = readReference(tableIds, reader::copyBytes);
    ByteString key = reader.copyBytes();
    checkData(
        tableId.size() == CatalogTable.ID_LENGTH
            && key.size() <= Limits.MAX_KEY_BYTES
            && !RowKeys.decodeKey(key).isEmpty(),
        "invalid table or key");
    int code = reader.readIndex(Byte.MAX_VALUE);
    if (code == CommitPayload.ERASED_KEY_CODE) {
      checkData(
          ErasedKeys.isContent(RowKeys.decodeKey(key)), "an erased key is a number or a UUID");
      List<RowUpdate> updates = ErasedKeyMerge.createUpdates(tableId, key, readVersion());
      secondUpdate = updates.get(1);
      return updates.get(0);
    }
    RowState change = new RowState(readBase(Base.Kind.fromCode(code)), readCells());
    Cell amounts =
        change.cells().isEmpty() ? null : change.cells().remove(Increments.AMOUNTS_COLUMN_ID);
    Cell repeated = change.cells().isEmpty() ? null : change.cells().remove(RepeatedRow.COLUMN_ID);
    RowUpdate update = new RowUpdate(tableId, key, change, readFingerprints());
    if (repeated != null && repeated.value() instanceof ByteString bytes) {
      update = update.withRepeatedState(RepeatedRow.decodeState(bytes, commitCount));
    }
    return amounts != null && amounts.value() instanceof ByteString bytes
        ? update.withAmounts(new BinaryReader(bytes).readValues())
        : update;
  }

  private Base readBase(Base.Kind kind) {
    if (kind == Base.Kind.NONE) {
      return Base.NONE;
    }
    Version version = checkOwnVersion(readVersion());
    if (kind == Base.Kind.DELETE) {
      return Base.forDelete(version);
    }
    if (kind == Base.Kind.INSERT) {
      return Base.forInsert(version, readValues());
    }
    Base base = new Base(kind, readVersion(), version, readVersion(), readValues());
    checkData(base.hasOrderedVersions(), "versions are out of order");
    return base;
  }

  private Map<String, @Nullable Object> readValues() {
    int count = readValueCount();
    List<String> rowColumns = new ArrayList<>();
    List<@Nullable Object> values = new ArrayList<>();
    while (values.size() < count) {
      rowColumns.add(readReference(columns, this::readColumnName));
      values.add(reader.readValue());
    }
    if (!layout.hasColumns(rowColumns)) {
      layout = new ColumnLayout(rowColumns);
    }
    return layout.wrapValues(values.toArray());
  }

  private Map<String, Cell> readCells() {
    int count = readValueCount();
    Map<String, Cell> cells = count == 0 ? Map.of() : new HashMap<>();
    for (int index = 0; index < count; index++) {
      Version version = checkOwnVersion(readVersion());
      cells.put(
          readReference(columns, this::readColumnName), new Cell(version, reader.readValue()));
    }
    return cells;
  }

  private Set<Integer> readFingerprints() {
    int count = readValueCount();
    Set<Integer> fingerprints = count == 0 ? Set.of() : new HashSet<>();
    for (int index = 0; index < count; index++) {
      fingerprints.add((int) reader.readFixed(Integer.BYTES));
    }
    return fingerprints;
  }

  private String readColumnName() {
    String name = reader.readText();
    checkData(name.length() <= Limits.MAX_NAME_CHARACTERS, "a column name is too long");
    return name;
  }

  private int readValueCount() {
    int count = reader.readIndex(Limits.MAX_COMMIT_VALUES - valueCount + 1);
    valueCount += count;
    return count;
  }

  private Version checkOwnVersion(Version version) {
    checkData(
        version.author().equals(author) || RetainedRow.isDerived(version),
        "a change names another author");
    return version;
  }

  private Version readVersion() {
    return readReference(
        versions,
        () -> {
          ByteString otherAuthor = reader.copyBytes();
          checkData(
              otherAuthor.isEmpty() || otherAuthor.size() == MachineId.LENGTH, "invalid author");
          return reader
              .readVersion(otherAuthor.isEmpty() ? author : new MachineId(otherAuthor))
              .checkCommitCount(commitCount);
        });
  }

  private <T> T readReference(List<T> items, Supplier<T> readItem) {
    int index = reader.readIndex(items.size() + 1);
    if (index == items.size()) {
      items.add(readItem.get());
    }
    return items.get(index);
  }
}
