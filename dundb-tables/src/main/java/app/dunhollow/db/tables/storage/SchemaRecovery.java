package app.dunhollow.db.tables.storage;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.sql.Names;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Makes a group's file readable again after damage to SQLite's header or schema. The internal
 * tables have the same root pages in every file, and a property lists those of the local tables.
 * See journal/bugs/unreadable-file-strands-writes.md.
 */
public final class SchemaRecovery {
  /** A JSON array with the rows of sqlite_master that locate the local tables and their indexes. */
  static final String LOCAL_ROOTS_PROPERTY = "local root pages";

  private static final int HEADER_BYTES = 100;
  private static final String MAGIC = "SQLite format 3";
  private static final int WRITE_VERSION_OFFSET = 18;
  private static final int WAL_WRITE_VERSION = 2;
  private static final int PAGE_COUNT_OFFSET = 28;

  private static final String SELECT_SALVAGED_COLUMNS =
      "SELECT store.key, store.value, slot, content, name, properties.value, lost_values FROM _dundb_store AS store, _dundb_recent, _dundb_properties AS properties, _dundb_conflicts WHERE 0";

  private SchemaRecovery() {}

  /** Updates {@link #LOCAL_ROOTS_PROPERTY} in the open transaction. */
  public static void saveLocalRoots(TableStore store) {
    List<CatalogTable> tables = new ArrayList<>(store.getCatalog().getVisibleTables());
    tables.removeIf(table -> !table.isLocal());
    if (tables.isEmpty()) {
      store.deleteProperty(LOCAL_ROOTS_PROPERTY);
      return;
    }
    Object roots =
        requireNonNull(
            store
                .getConnection()
                .queryValue(
                    "SELECT json_group_array(json_array(type, name, tbl_name, rootpage, sql)) FROM sqlite_master WHERE rootpage > 0 AND tbl_name IN ("
                        + Names.joinSql(tables, ", ", table -> "?")
                        + ")",
                    tables.stream().map(CatalogTable::getName).toArray()));
    if (!roots.equals(store.readProperty(LOCAL_ROOTS_PROPERTY))) {
      store.writeProperty(LOCAL_ROOTS_PROPERTY, roots);
    }
  }

  /**
   * Replaces the header of {@code file}, or else its whole schema, unless SQLite finds the internal
   * tables. A new schema has no replicated table, so only a salvage may read the result. Returns
   * whether it changed the file.
   */
  public static boolean restoreSchema(Path file, Environment environment) throws IOException {
    if (hasInternalTables(file, true, environment)) {
      return false;
    }
    byte[] firstPage = createFirstPage(file, environment);
    overwriteStart(file, Arrays.copyOf(firstPage, HEADER_BYTES));
    // The close of a writer empties the WAL, whose first page would take precedence.
    if (!hasInternalTables(file, false, environment)) {
      overwriteStart(file, firstPage);
      SqlErrors.runUntilDamage(() -> restoreLocalRoots(file, environment));
    }
    return true;
  }

  /**
   * Clears a page count that omits pages of {@code file}, which SQLite would ignore and then
   * overwrite. No connection to {@code file} may be open.
   *
   * @param beforeChange must ensure a rebuild, because the rest of the first page is outdated too
   */
  public static void clearOutdatedPageCount(Path file, Runnable beforeChange) throws IOException {
    long pageCount = file.toFile().length() / PageScanner.PAGE_BYTES;
    if (pageCount > 1 && Files.notExists(file.resolveSibling(file.getFileName() + "-wal"))) {
      try (RandomAccessFile content = new RandomAccessFile(file.toFile(), "rwd")) {
        content.seek(PAGE_COUNT_OFFSET);
        int storedCount = content.readInt();
        if (storedCount > 0 && storedCount < pageCount) {
          beforeChange.run();
          content.seek(PAGE_COUNT_OFFSET);
          content.write(new byte[Integer.BYTES]);
        }
      }
    }
  }

  /**
   * Restores a write version with which SQLite would open {@code file} as read-only. No connection
   * to {@code file} may be open.
   */
  public static void restoreWriteVersion(Path file) throws IOException {
    if (file.toFile().length() >= HEADER_BYTES) {
      byte[] start = new byte[WRITE_VERSION_OFFSET + 1];
      try (DataInputStream input = new DataInputStream(Files.newInputStream(file))) {
        input.readFully(start);
      }
      if (new String(start, StandardCharsets.US_ASCII).startsWith(MAGIC)
          && Byte.toUnsignedInt(start[WRITE_VERSION_OFFSET]) > WAL_WRITE_VERSION) {
        start[WRITE_VERSION_OFFSET] = WAL_WRITE_VERSION;
        overwriteStart(file, start);
      }
    }
  }

  private static boolean hasInternalTables(Path file, boolean readOnly, Environment environment) {
    return SqlErrors.runUntilDamage(
        () -> {
          try (SqlConnection connection = new SqlConnection(file, readOnly, environment)) {
            connection.queryValue(SELECT_SALVAGED_COLUMNS);
          }
        });
  }

  private static void restoreLocalRoots(Path file, Environment environment) {
    try (SqlConnection connection = new SqlConnection(file, false, environment)) {
      connection.setPragma("writable_schema", 1);
      connection.execute(
          "INSERT INTO sqlite_master SELECT value ->> 0, value ->> 1, value ->> 2, value ->> 3, value ->> 4 FROM json_each((SELECT value FROM _dundb_properties WHERE name = ? AND json_valid(value)))",
          LOCAL_ROOTS_PROPERTY);
      connection.commit();
    }
  }

  /** Returns the first page of a new file, without a page count, so that SQLite uses the size. */
  private static byte[] createFirstPage(Path file, Environment environment) throws IOException {
    Path template = file.resolveSibling(file.getFileName() + "-template");
    Files.deleteIfExists(template);
    try {
      try (SqlConnection connection = new SqlConnection(template, false, environment)) {
        DatabaseFormat.initialize(connection);
        connection.queryValue("PRAGMA wal_checkpoint(FULL)");
      }
      byte[] page = Arrays.copyOf(Files.readAllBytes(template), PageScanner.PAGE_BYTES);
      ByteBuffer.wrap(page).putInt(PAGE_COUNT_OFFSET, 0);
      return page;
    } finally {
      Files.deleteIfExists(template);
    }
  }

  private static void overwriteStart(Path file, byte[] content) throws IOException {
    Files.write(file, content, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
  }
}
