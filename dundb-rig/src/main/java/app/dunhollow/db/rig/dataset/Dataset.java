package app.dunhollow.db.rig.dataset;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A repeatable history of commits for benchmarks and tests, and the rows that it leaves. */
public interface Dataset {
  int MAX_OPERATIONS_PER_COMMIT = 10;

  List<DatasetTable> getTables();

  /** Streams the history in order. Every call yields the same commits. */
  void forEachCommit(Consumer<List<RowOperation>> visitor);

  /** Streams the history as transactions of {@code batchSize} commits; the last may be shorter. */
  default void forEachBatch(int batchSize, Consumer<List<RowOperation>> visitor) {
    List<RowOperation> batch = new ArrayList<>();
    AtomicLong commitCount = new AtomicLong();
    forEachCommit(
        operations -> {
          batch.addAll(operations);
          if (commitCount.incrementAndGet() % batchSize == 0) {
            visitor.accept(List.copyOf(batch));
            batch.clear();
          }
        });
    if (!batch.isEmpty()) {
      visitor.accept(batch);
    }
  }

  /** Streams the final rows, table by table: the id, then the values in column order. */
  void forEachLiveRow(BiConsumer<DatasetTable, List<@Nullable Object>> visitor);

  /** Returns the statements that create the tables and their indexes. */
  default List<String> getSchema() {
    return getTables().stream().flatMap(table -> table.listSchemaSql().stream()).toList();
  }
}
