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
 * @param id positive for an event, which can be dismissed; negative for a condition, which lasts
 *     until it is repaired
 * @param kind {@code OVERWRITTEN} or {@code DELETED} for lost values, {@code DUPLICATE} for a row
 *     that violates UNIQUE, {@code CHECK_FAILED} for a counter that has merged past its CHECK,
 *     {@code CYCLE} for a row that is its own ancestor, {@code ORPHAN} for a row without its
 *     parent, {@code MIGRATION_FAILED} for a late row that a named migration could not convert,
 *     {@code TABLE_RENAMED}, {@code TABLE_DROPPED} or {@code INVALID_COMMIT}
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
