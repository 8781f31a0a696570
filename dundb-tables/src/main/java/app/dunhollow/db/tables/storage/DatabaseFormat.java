package app.dunhollow.db.tables.storage;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.error.StorageException;
import java.util.List;
import java.util.Objects;

/** Creates the internal tables of a group's file, and checks the version of an existing file. */
public final class DatabaseFormat {
  private static final long VERSION = 5;

  private static final long VERSION_WITHOUT_CHECKSUMS = 2;
  private static final List<String> TABLES =
      List.of(
          "_dundb_store (key BLOB NOT NULL UNIQUE, value BLOB NOT NULL)",
          "_dundb_ids (number INTEGER PRIMARY KEY, id BLOB NOT NULL)",
          "_dundb_schema (author BLOB, change BLOB, PRIMARY KEY (author, change)) WITHOUT ROWID",
          "_dundb_recent (slot INTEGER PRIMARY KEY, content BLOB)",
          "_dundb_losses (id INTEGER PRIMARY KEY, timestamp INTEGER)",
          "_dundb_visible (table_number INTEGER, row_number INTEGER, state BLOB, PRIMARY KEY (table_number, row_number)) WITHOUT ROWID",
          "_dundb_hidden (table_number INTEGER, key BLOB, state BLOB, PRIMARY KEY (table_number, key)) WITHOUT ROWID",
          "_dundb_conflicts (id INTEGER PRIMARY KEY AUTOINCREMENT, kind, table_name, key, lost_values, detected_at)",
          "_dundb_properties (name TEXT PRIMARY KEY, value)");

  /** A file of version 3 lacks them, and one of version 4 may lack the last. */
  private static final List<String> ADDED_TABLES =
      List.of(
          "_dundb_equal_writes (table_id BLOB, key BLOB, versions BLOB NOT NULL, PRIMARY KEY (table_id, key)) WITHOUT ROWID",
          "_dundb_row_losses (table_id BLOB, key BLOB, history BLOB NOT NULL, PRIMARY KEY (table_id, key)) WITHOUT ROWID");

  private DatabaseFormat() {}

  public static boolean lacksChecksums(SqlConnection connection) {
    return Objects.equals(connection.queryValue("PRAGMA user_version"), VERSION_WITHOUT_CHECKSUMS);
  }

  /** Prepares the file of {@code connection} for use. */
  public static void initialize(SqlConnection connection) {
    long version = readKnownVersion(connection);
    if (version == 0) {
      TABLES.forEach(table -> connection.execute("CREATE TABLE " + table));
      ADDED_TABLES.forEach(table -> connection.execute("CREATE TABLE IF NOT EXISTS " + table));
      connection.execute("PRAGMA user_version = " + VERSION);
      connection.commit();
    } else if (version == VERSION_WITHOUT_CHECKSUMS) {
      throw StorageException.forDamage("The rows of format version 2 have no checksums", null);
    } else if (version < VERSION) {
      ADDED_TABLES.forEach(table -> connection.execute("CREATE TABLE IF NOT EXISTS " + table));
      HiddenKeys.packStoredKeys(connection);
      connection.execute("PRAGMA user_version = " + VERSION);
      connection.commit();
    }
  }

  /** Returns the file's format version, or 0 for a new file. Throws for an unknown version. */
  public static long readKnownVersion(SqlConnection connection) {
    long version = (Long) requireNonNull(connection.queryValue("PRAGMA user_version"));
    if (version != 0 && (version < VERSION_WITHOUT_CHECKSUMS || version > VERSION)) {
      throw StorageException.forFailure(
          "The group's file has format version "
              + version
              + ", but this release reads version "
              + VERSION,
          null);
    }
    return version;
  }
}
