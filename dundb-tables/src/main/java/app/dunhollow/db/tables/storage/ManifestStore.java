package app.dunhollow.db.tables.storage;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Keeps the {@link TransactionManifest} of each unreplicated transaction as a property. */
public final class ManifestStore {
  /** Precedes the byte offset at which a manifest ends in the sequence of all manifests. */
  public static final String PROPERTY_PREFIX = "manifest:";

  /** Follows the name of a manifest, in the property with its transaction's idempotency key. */
  public static final String KEY_SUFFIX = ":key";

  /** Bounds the file of a device that has no peer. */
  private static final long MAX_RETAINED_BYTES = 16 * 1024 * 1024;

  private final TableStore store;
  private boolean replicated;

  /** The property of the last added manifest; null if that was not stored. */
  private @Nullable String lastName;

  /** The last added manifest, if it was not stored. */
  private @Nullable TransactionManifest lastManifest;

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
    lastName = manifest.getChangeCount() > 1 ? writeManifest(manifest) : null;
    lastManifest = lastName == null ? manifest : null;
  }

  /** Stores {@code idempotencyKey} with the last added manifest, so that a salvage can void it. */
  public void addIdempotencyKey(String idempotencyKey) {
    String name = lastName == null ? writeManifest(requireNonNull(lastManifest)) : lastName;
    store.writeProperty(name + KEY_SUFFIX, idempotencyKey);
    lastManifest = null;
  }

  private String writeManifest(TransactionManifest manifest) {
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
    String name = toPropertyName(startOffset + content.size());
    store.writeProperty(name, content);
    return name;
  }

  private void deleteManifests(long endOffset) {
    store
        .getConnection()
        .getWriteTracker()
        .addProperties(PROPERTY_PREFIX, toPropertyName(endOffset));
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
