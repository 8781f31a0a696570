package app.dunhollow.db.tables.merge;

import java.util.AbstractMap;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The columns that consecutive inserts of a payload share. Each row then needs only an array, where
 * a hash map of its own would cost a cache miss per value.
 */
final class ColumnLayout {
  private final List<String> columns;
  private final Map<String, Integer> indexes = new HashMap<>();

  /** Of two equal {@code columns}, the later one counts. */
  ColumnLayout(List<String> columns) {
    this.columns = List.copyOf(columns);
    for (int index = 0; index < columns.size(); index++) {
      indexes.put(columns.get(index), index);
    }
  }

  boolean hasColumns(List<String> otherColumns) {
    return columns.equals(otherColumns);
  }

  /** Returns a read-only view of {@code values}, which has one element per column. */
  Map<String, @Nullable Object> wrapValues(@Nullable Object[] values) {
    return new AbstractMap<String, @Nullable Object>() {
      @Override
      public int size() {
        return indexes.size();
      }

      @Override
      public boolean containsKey(Object column) {
        return indexes.containsKey(column);
      }

      @Override
      public @Nullable Object get(Object column) {
        Integer index = indexes.get(column);
        return index == null ? null : values[index];
      }

      @Override
      public Collection<@Nullable Object> values() {
        return size() == values.length
            ? Collections.unmodifiableList(Arrays.asList(values))
            : super.values();
      }

      @Override
      public Set<Map.Entry<String, @Nullable Object>> entrySet() {
        Map<String, @Nullable Object> copy = new HashMap<>();
        indexes.forEach((column, index) -> copy.put(column, values[index]));
        return copy.entrySet();
      }
    };
  }
}
