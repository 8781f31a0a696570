package app.dunhollow.db.tables.storage;

import com.google.protobuf.ByteString;
import java.util.Locale;

/** Keeps the {@link TransactionManifest} of each unreplicated transaction as a property. */
public final class ManifestStore {
  /** Precedes the byte offset at which a manifest ends in the sequence of all manifests. */
  public static final String PROPERTY_PREFIX = "manifest:";

  /** Bounds the file of a device that has no peer. */
  private static final long MAX_RETAINED_BYTES = 16 * 1024 * 1024;

  private final TableStore store;
  private boolean replicated;

  ManifestStore(TableStore store) {
    this.store = store;
  }

  /** Lets the next commit delete the stored manifests, whose transactions a peer holds. */
  public void markReplicated() {
    replicated = true;
  }

  /** Call before each commit. */
  public void deleteReplicated() {
    if (replicated) {
      deleteManifests(Long.MAX_VALUE);
      replicated = false;
    }
  }

  /** Stores {@code manifest} in the open transaction, unless it has only one change. */
  public void addManifest(TransactionManifest manifest) {
    if (manifest.getChangeCount() <= 1) {
      return;
    }
    deleteReplicated();
    SqlConnection connection = store.getConnection();
    ByteString content = manifest.toByteString();
    long startOffset =
        connection.queryValue(
                    "SELECT CAST(substr(max(name), length(?1) + 1) AS INTEGER) FROM _dundb_properties WHERE name BETWEEN ?1 AND ?2",
                    PROPERTY_PREFIX,
                    toPropertyName(Long.MAX_VALUE))
                instanceof Long offset
            ? offset
            : 0;
    deleteManifests(Math.max(0, startOffset - MAX_RETAINED_BYTES));
    store.writeProperty(toPropertyName(startOffset + content.size()), content);
  }

  private void deleteManifests(long endOffset) {
    store
        .getConnection()
        .execute(
            "DELETE FROM _dundb_properties WHERE name BETWEEN ? AND ?",
            PROPERTY_PREFIX,
            toPropertyName(endOffset));
  }

  private static String toPropertyName(long endOffset) {
    return PROPERTY_PREFIX + String.format(Locale.ROOT, "%019d", endOffset);
  }
}
