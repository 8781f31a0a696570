package app.dunhollow.db.tables;

import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.tables.storage.SqlConnection;
import app.dunhollow.db.tables.storage.TableStore;
import java.nio.file.Path;
import java.util.Objects;

/** The record that a group's file has been opened since a restore of the device. */
public final class RestoreMark {
  private static final String RESTORE_PROPERTY = "restored at";

  private RestoreMark() {}

  /** Returns whether {@code file} has a {@link #recordRestore} of this time. Changes no page. */
  public static boolean hasRecordedRestore(
      Path file, long restoredAtMillis, Environment environment) {
    try (SqlConnection reader = new SqlConnection(file, true, environment)) {
      return reader.queryValue(
              "SELECT 1 FROM _dundb_properties WHERE name = ? AND value = ?",
              RESTORE_PROPERTY,
              restoredAtMillis)
          != null;
    }
  }

  /**
   * Durably records that the file has been opened after the restore at {@code restoredAtMillis}.
   */
  public static void recordRestore(TableStore store, long restoredAtMillis) {
    if (!Objects.equals(store.readProperty(RESTORE_PROPERTY), restoredAtMillis)) {
      store.writeProperty(RESTORE_PROPERTY, restoredAtMillis);
      store.getConnection().commit();
    }
  }
}
