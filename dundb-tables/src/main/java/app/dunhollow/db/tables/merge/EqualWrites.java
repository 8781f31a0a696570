package app.dunhollow.db.tables.merge;

import app.dunhollow.db.tables.row.BinaryReader;
import app.dunhollow.db.tables.row.BinaryWriter;
import app.dunhollow.db.tables.row.MalformedDataException;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.storage.SqlConnection;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The versions that a concurrent write of an equal value has replaced, by row and column. They are
 * no conflict while that value stays. The next change of the column either names them as
 * overwritten, or makes them lost values. An instance serves one transaction or one batch.
 */
public final class EqualWrites {
  /** The column whose value is the existence of a row that was inserted without values. */
  static final String ROW_COLUMN_ID = "";

  private final SqlConnection connection;
  private final Map<ByteString, Boolean> hasRowsByTable = new HashMap<>();

  public EqualWrites(SqlConnection connection) {
    this.connection = connection;
  }

  /** Throws {@link MalformedDataException} unless {@link #encodeVersions} gave {@code bytes}. */
  static Map<String, Set<Version>> decodeVersions(ByteString bytes) {
    Map<String, Set<Version>> versions = new HashMap<>();
    for (BinaryReader reader = new BinaryReader(bytes); reader.hasRemaining(); ) {
      Version version = reader.readVersionWithAuthor();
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
    return update.withOverwritten(overwritten);
  }

  public Map<String, Set<Version>> readVersions(ByteString tableId, ByteString key) {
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
    connection.getWriteTracker().addRow(tableId, key);
    ByteString encoded = encodeVersions(versions);
    if (encoded.isEmpty()) {
      connection.execute(
          "DELETE FROM _dundb_equal_writes WHERE table_id = ? AND key = ?", tableId, key);
      return;
    }
    connection.execute("REPLACE INTO _dundb_equal_writes VALUES (?, ?, ?)", tableId, key, encoded);
    hasRowsByTable.put(tableId, true);
  }

  static ByteString encodeVersions(Map<String, Set<Version>> versions) {
    SortedMap<Version, Set<String>> columnsByVersion = new TreeMap<>();
    versions.forEach(
        (column, replaced) ->
            replaced.forEach(
                version ->
                    columnsByVersion
                        .computeIfAbsent(version, unused -> new TreeSet<>())
                        .add(column)));
    BinaryWriter writer = new BinaryWriter();
    columnsByVersion.forEach(
        (version, columns) -> {
          writer.writeBytes(version.author().bytes());
          writer.writeVersion(version);
          writer.writeNumber(columns.size());
          columns.forEach(writer::writeText);
        });
    return writer.toByteString();
  }

  private Map<String, Set<Version>> decodeStoredVersions(ByteString bytes) {
    try {
      return decodeVersions(bytes);
    } catch (MalformedDataException e) {
      throw connection.reportDamage("A record of equal writes is malformed", e);
    }
  }
}
