package app.dunhollow.db.tables.merge;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.tables.row.BinaryReader;
import app.dunhollow.db.tables.row.BinaryWriter;
import app.dunhollow.db.tables.row.KeyedRow;
import app.dunhollow.db.tables.row.MalformedDataException;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.storage.RowCursor;
import app.dunhollow.db.tables.storage.SqlConnection;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The versions that a concurrent write of an equal value has replaced, by row and column. They are
 * no conflict while that value stays. The next change of the column either names them as
 * overwritten, or makes them lost values. An instance serves one transaction or one batch.
 */
public final class EqualWrites {
  /** The column whose value is the existence of a row that was inserted without values. */
  static final String ROW_COLUMN_ID = "";

  private static final int MAX_SNAPSHOT_BYTES = 1024 * 1024;

  /** The record of one row. */
  public record Row(ByteString tableId, ByteString key, ByteString versions) {}

  private final SqlConnection connection;
  private final Map<ByteString, Boolean> hasRowsByTable = new HashMap<>();

  public EqualWrites(SqlConnection connection) {
    this.connection = connection;
  }

  /** Throws {@link MalformedDataException} unless {@code bytes} are valid {@link Row#versions}. */
  public static Map<String, Set<Version>> decodeVersions(ByteString bytes) {
    Map<String, Set<Version>> versions = new HashMap<>();
    for (BinaryReader reader = new BinaryReader(bytes); reader.hasRemaining(); ) {
      ByteString author = reader.copyBytes();
      MalformedDataException.checkData(
          author.size() == MachineId.LENGTH, "invalid author of an equal write");
      Version version = reader.readVersion(new MachineId(author));
      for (int count = reader.readCount(); count > 0; count--) {
        versions.computeIfAbsent(reader.readText(), column -> new HashSet<>()).add(version);
      }
    }
    return versions;
  }

  /**
   * Removes the versions that the local {@code update} replaces, and returns it with their names.
   */
  public RowUpdate replaceWrites(RowUpdate update) {
    Map<String, Set<Version>> stored = readVersions(update.tableId(), update.key());
    if (stored.isEmpty()) {
      return update;
    }
    Set<Integer> overwritten = new HashSet<>(update.overwritten());
    Map<String, Set<Version>> kept = new HashMap<>();
    stored.forEach(
        (column, versions) -> {
          if (update.change().writesColumn(column)) {
            versions.forEach(version -> overwritten.add(version.computeFingerprint()));
          } else {
            kept.put(column, versions);
          }
        });
    writeVersions(update.tableId(), update.key(), kept);
    return new RowUpdate(update.tableId(), update.key(), update.change(), overwritten);
  }

  /**
   * Returns the records that fit a snapshot. It adds the others to {@code lossTimestamps}, which
   * then overstate conflicts; see {@link LostWrites}.
   */
  public List<Row> listSnapshotRows(Map<Long, Long> lossTimestamps) {
    List<Row> rows = new ArrayList<>();
    long byteCount = 0;
    try (RowCursor cursor = connection.query("SELECT * FROM _dundb_equal_writes ORDER BY 1, 2")) {
      for (@Nullable Object[] values = cursor.readValues();
          values != null;
          values = cursor.readValues()) {
        Row row =
            new Row(
                (ByteString) requireNonNull(values[0]),
                (ByteString) requireNonNull(values[1]),
                (ByteString) requireNonNull(values[2]));
        Map<String, Set<Version>> versions = decodeStoredVersions(row.versions());
        byteCount += row.tableId().size() + row.key().size() + row.versions().size();
        if (byteCount <= MAX_SNAPSHOT_BYTES) {
          rows.add(row);
        } else {
          versions.values().stream()
              .flatMap(Set::stream)
              .distinct()
              .forEach(
                  version ->
                      lossTimestamps.merge(
                          LostWrites.computeGroupId(row.tableId(), version.author()),
                          version.timestamp(),
                          Math::max));
        }
      }
    }
    return rows;
  }

  /** Stores the incoming records of {@code rows}, of which this device held no state. */
  void copyVersions(ByteString tableId, List<KeyedRow> rows, Causality causality) {
    Map<ByteString, Map<String, Set<Version>>> incoming = causality.getEqualWrites(tableId);
    for (int index = 0; index < rows.size() && !incoming.isEmpty(); index++) {
      Map<String, Set<Version>> versions = incoming.get(rows.get(index).key());
      if (versions != null) {
        writeVersions(tableId, rows.get(index).key(), versions);
      }
    }
  }

  Map<String, Set<Version>> readVersions(ByteString tableId, ByteString key) {
    boolean hasRows =
        hasRowsByTable.computeIfAbsent(
            tableId,
            id ->
                connection.queryValue("SELECT 1 FROM _dundb_equal_writes WHERE table_id = ?", id)
                    != null);
    return hasRows
            && connection.queryValue(
                    "SELECT versions FROM _dundb_equal_writes WHERE table_id = ? AND key = ?",
                    tableId,
                    key)
                instanceof ByteString bytes
        ? decodeStoredVersions(bytes)
        : Map.of();
  }

  void writeVersions(ByteString tableId, ByteString key, Map<String, Set<Version>> versions) {
    SortedMap<Version, Set<String>> columnsByVersion = new TreeMap<>();
    versions.forEach(
        (column, replaced) ->
            replaced.forEach(
                version ->
                    columnsByVersion
                        .computeIfAbsent(version, unused -> new TreeSet<>())
                        .add(column)));
    if (columnsByVersion.isEmpty()) {
      connection.execute(
          "DELETE FROM _dundb_equal_writes WHERE table_id = ? AND key = ?", tableId, key);
      return;
    }
    BinaryWriter writer = new BinaryWriter();
    columnsByVersion.forEach(
        (version, columns) -> {
          writer.writeBytes(version.author().bytes());
          writer.writeVersion(version);
          writer.writeNumber(columns.size());
          columns.forEach(writer::writeText);
        });
    connection.execute(
        "REPLACE INTO _dundb_equal_writes VALUES (?, ?, ?)", tableId, key, writer.toByteString());
    hasRowsByTable.put(tableId, true);
  }

  private Map<String, Set<Version>> decodeStoredVersions(ByteString bytes) {
    try {
      return decodeVersions(bytes);
    } catch (MalformedDataException e) {
      throw connection.reportDamage("A record of equal writes is malformed", e);
    }
  }
}
