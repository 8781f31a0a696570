package app.dunhollow.db;

import java.time.Instant;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An outcome of concurrent changes that the app may want to show or repair.
 *
 * @param id identifies the conflict on this device
 * @param kind a stable name for what happened
 * @param table the affected table
 * @param primaryKey the affected row; empty if the conflict concerns the whole table
 * @param lostValues this device's values that lost, by column
 * @param detectedAt when this device merged the concurrent change
 */
public record Conflict(
    long id,
    String kind,
    String table,
    List<Object> primaryKey,
    Map<String, @Nullable Object> lostValues,
    Instant detectedAt) {
  /** Copies the collections. */
  public Conflict {
    primaryKey = List.copyOf(primaryKey);
    lostValues = Collections.unmodifiableMap(new LinkedHashMap<>(lostValues));
  }

  /** Omits the row values. */
  @Override
  public String toString() {
    return "Conflict[id=" + id + ", kind=" + kind + ", table=" + table + "]";
  }
}
