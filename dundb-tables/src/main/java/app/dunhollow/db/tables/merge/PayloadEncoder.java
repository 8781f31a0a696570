package app.dunhollow.db.tables.merge;

import app.dunhollow.db.core.attachment.AttachmentId;
import app.dunhollow.db.core.attachment.AttachmentReference;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.error.LimitExceededException;
import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.row.Base;
import app.dunhollow.db.tables.row.BinaryWriter;
import app.dunhollow.db.tables.row.Cell;
import app.dunhollow.db.tables.row.Increments;
import app.dunhollow.db.tables.row.RetainedRow;
import app.dunhollow.db.tables.row.RowKeys;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.schema.SchemaChange;
import app.dunhollow.db.tables.storage.TransactionManifest;
import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Serializes a commit row by row, so that its row states need not stay in memory; see
 * docs/format-tables.md.
 */
public final class PayloadEncoder {
  private static final int MIN_COMPRESSED_BYTES = 512;
  private static final int COMPRESSION_LEVEL = 1;

  private final BinaryWriter writer = new BinaryWriter();
  private final MachineId author;
  private final Map<ByteString, Integer> tableIds = new HashMap<>();
  private final Map<String, Integer> columns = new HashMap<>();
  private final Map<Version, Integer> versions = new HashMap<>();
  private final TransactionManifest manifest;
  private List<SchemaChange> dependencies = List.of();
  private final List<String> attachmentCandidates = new ArrayList<>(0);
  private int rowCount;
  private long valueCount;
  private boolean hasErasedKey;

  public PayloadEncoder(MachineId author) {
    this.author = author;
    manifest = new TransactionManifest(author);
  }

  /** Call after {@link #finishPayload}. */
  public TransactionManifest getManifest() {
    return manifest;
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Returns whether the rows take half of one of a commit's limits. */
  public boolean isHalfFull() {
    return 2L * rowCount > Limits.MAX_COMMIT_ROWS
        || 2L * writer.getSize() > Limits.MAX_COMMIT_BYTES
        || 2 * valueCount > Limits.MAX_COMMIT_VALUES;
  }

  /** Returns the attachments of {@code groupId} that a written value refers to. */
  public Set<AttachmentId> listAttachments(GroupId groupId) {
    Set<AttachmentId> ids = new LinkedHashSet<>(0);
    for (String candidate : attachmentCandidates) {
      AttachmentReference reference = AttachmentReference.tryParse(groupId, candidate);
      if (reference != null) {
        ids.add(reference.id());
      }
    }
    return ids;
  }

  /** Returns the tables of the added rows. */
  public Set<ByteString> getTableIds() {
    return tableIds.keySet();
  }

  /** Appends {@code row}. Past the size limit it is omitted, and {@link #finishPayload} throws. */
  public void addRow(RowUpdate row) {
    rowCount++;
    if (writer.getSize() <= Limits.MAX_COMMIT_BYTES) {
      writeRow(row);
      if (!RetainedRow.isAffected(row.change())) {
        manifest.addRow(row.tableId(), row.key(), row.change());
      }
    }
  }

  /**
   * Appends the change that keeps the delete at {@code tombstone} only under the hash of {@code
   * key}.
   */
  void addErasedKey(ByteString tableId, ByteString key, Version tombstone) {
    rowCount++;
    hasErasedKey = true;
    writeKey(tableId, key);
    writer.writeNumber(CommitPayload.ERASED_KEY_CODE);
    writeVersion(tombstone);
  }

  /** See {@link CommitPayload#dependencies}. They do not count toward the limits. */
  public void setDependencies(List<SchemaChange> dependencies) {
    this.dependencies = dependencies;
  }

  /** Returns an action that removes the rows which are added from now on. */
  public Runnable markState() {
    int byteCount = writer.getSize();
    int initialRowCount = rowCount;
    long initialValueCount = valueCount;
    int tableCount = tableIds.size();
    int columnCount = columns.size();
    int versionCount = versions.size();
    int candidateCount = attachmentCandidates.size();
    Runnable restoreManifest = manifest.markState();
    return () -> {
      restoreManifest.run();
      attachmentCandidates.subList(candidateCount, attachmentCandidates.size()).clear();
      writer.truncate(byteCount);
      rowCount = initialRowCount;
      valueCount = initialValueCount;
      tableIds.values().removeIf(index -> index >= tableCount);
      columns.values().removeIf(index -> index >= columnCount);
      versions.values().removeIf(index -> index >= versionCount);
    };
  }

  /** Throws {@link LimitExceededException} for any commit that a peer would refuse as too large. */
  public ByteString finishPayload(@Nullable String groupName, List<SchemaChange> schemaChanges) {
    Limits.checkLimit(
        "Schema change count of the transaction", schemaChanges.size(), Limits.MAX_SCHEMA_OBJECTS);
    BinaryWriter header = new BinaryWriter();
    header.writeValue(groupName);
    header.writeNumber(schemaChanges.size());
    schemaChanges.forEach(change -> change.writeTo(header));
    schemaChanges.forEach(manifest::addSchemaChange);
    checkLimits((long) header.getSize() + writer.getSize());
    byte[] body = header.takeBytes().concat(writer.takeBytes()).toByteArray();
    byte[] compressed =
        body.length < MIN_COMPRESSED_BYTES ? body : Zstd.compress(body, COMPRESSION_LEVEL);
    boolean compresses = compressed.length < body.length;
    BinaryWriter prefix = new BinaryWriter();
    BigInteger commitCount = findRequiredCommitCount(schemaChanges);
    if (commitCount.signum() > 0) {
      prefix.writeNumber(CommitPayload.COUNTED_FORMAT);
      prefix.writeBytes(Bytes.wrap(commitCount.toByteArray()));
    }
    if (hasErasedKey || versions.keySet().stream().anyMatch(RetainedRow::isDerived)) {
      prefix.writeNumber(CommitPayload.DERIVED_FORMAT);
    }
    if (!dependencies.isEmpty()) {
      prefix.writeNumber(CommitPayload.DEPENDENT_FORMAT);
      prefix.writeNumber(dependencies.size());
      for (SchemaChange change : dependencies) {
        prefix.writeBytes(change.version().author().bytes());
        change.writeTo(prefix);
      }
    }
    if (SchemaChange.hasRevision(schemaChanges) || columns.containsKey(Increments.COLUMN_ID)) {
      prefix.writeNumber(CommitPayload.REVISED_FORMAT);
    } else if (SchemaChange.hasExtendedDefinition(schemaChanges)) {
      prefix.writeNumber(CommitPayload.EXTENDED_FORMAT);
    }
    prefix.writeNumber(compresses ? CommitPayload.COMPRESSED_FORMAT : CommitPayload.PLAIN_FORMAT);
    return prefix.takeBytes().concat(Bytes.wrap(compresses ? compressed : body));
  }

  private BigInteger findRequiredCommitCount(List<SchemaChange> schemaChanges) {
    Version highest = Version.ZERO;
    for (Version version : versions.keySet()) {
      highest = Version.max(highest, version);
    }
    for (List<SchemaChange> changes : List.of(dependencies, schemaChanges)) {
      for (SchemaChange change : changes) {
        highest = Version.max(highest, change.version());
      }
    }
    return highest.getRequiredCommitCount();
  }

  private void checkLimits(long byteCount) {
    Limits.checkLimit("Changed row count of the transaction", rowCount, Limits.MAX_COMMIT_ROWS);
    Limits.checkLimit("Transaction size in bytes", byteCount, Limits.MAX_COMMIT_BYTES);
    Limits.checkLimit(
        "Changed value count of the transaction", valueCount, Limits.MAX_COMMIT_VALUES);
  }

  private void writeKey(ByteString tableId, ByteString key) {
    if (writeReference(tableIds, tableId)) {
      writer.writeBytes(tableId);
    }
    writer.writeBytes(key);
  }

  private void writeRow(RowUpdate row) {
    writeKey(row.tableId(), row.key());
    Base base = row.change().base();
    writer.writeNumber(base.kind().getCode());
    if (base.kind() != Base.Kind.NONE) {
      writeVersion(base.version());
    }
    if (base.hasOwnAnchor()) {
      writeVersion(base.anchor());
      writeVersion(base.floor());
    }
    if (base.hasRow()) {
      if (row.key().size() >= AttachmentReference.TEXT_LENGTH) {
        RowKeys.decodeKey(row.key()).forEach(this::collectAttachmentCandidate);
      }
      writer.writeNumber(base.values().size());
      for (Map.Entry<String, @Nullable Object> value : base.values().entrySet()) {
        writeColumn(value.getKey(), value.getValue());
      }
    }
    Map<String, Cell> cells = row.change().cells();
    if (!row.amounts().isEmpty() && !cells.isEmpty()) {
      BinaryWriter amounts = new BinaryWriter();
      amounts.writeValues(row.amounts());
      cells = new LinkedHashMap<>(cells);
      cells.put(
          Increments.AMOUNTS_COLUMN_ID,
          new Cell(
              cells.getOrDefault(Increments.COLUMN_ID, cells.values().iterator().next()).version(),
              amounts.takeBytes()));
    }
    RowState repeated = row.repeatedState();
    if (repeated != null && !cells.isEmpty() && writer.getSize() < RepeatedRow.MAX_COMMIT_BYTES) {
      ByteString bytes = RepeatedRow.encodeState(repeated);
      if (bytes.size() <= RepeatedRow.MAX_COMMIT_BYTES) {
        cells = new LinkedHashMap<>(cells);
        cells.put(RepeatedRow.COLUMN_ID, new Cell(row.change().getHighestVersion(), bytes));
      }
    }
    writer.writeNumber(cells.size());
    cells.forEach(
        (column, cell) -> {
          writeVersion(cell.version());
          writeColumn(column, cell.value());
        });
    writer.writeNumber(row.overwritten().size());
    row.overwritten().forEach(fingerprint -> writer.writeFixed(fingerprint, Integer.BYTES));
    valueCount += row.overwritten().size();
  }

  private void writeColumn(String column, @Nullable Object value) {
    if (writeReference(columns, column)) {
      writer.writeText(column);
    }
    writer.writeValue(value);
    valueCount++;
    collectAttachmentCandidate(value);
  }

  private void collectAttachmentCandidate(@Nullable Object value) {
    if (value instanceof String text && text.startsWith(AttachmentReference.PREFIX)) {
      attachmentCandidates.add(text);
    }
  }

  private void writeVersion(Version version) {

    if (writeReference(versions, version)) {
      writer.writeBytes(
          version.author().equals(author) ? ByteString.EMPTY : version.author().bytes());
      writer.writeVersion(version);
    }
  }

  /**
   * Writes the index of {@code item}; returns true if it is new, so that its content must follow.
   */
  private <T> boolean writeReference(Map<T, Integer> indexes, T item) {
    Integer index = indexes.putIfAbsent(item, indexes.size());
    writer.writeNumber(index == null ? indexes.size() - 1 : index);
    return index == null;
  }
}
