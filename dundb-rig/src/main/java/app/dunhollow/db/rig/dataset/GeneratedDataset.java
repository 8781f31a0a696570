package app.dunhollow.db.rig.dataset;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A seeded history of an {@link OrganizerModel}. A commit is a run of consecutive operations. */
public final class GeneratedDataset implements Dataset {
  public static final int DEFAULT_TABLE_COUNT = 40;
  public static final double DEFAULT_OPERATIONS_PER_ROW = 4.4;

  /**
   * The mix of a history's operations, and their times.
   *
   * @param operationsPerRow inserts, updates and deletes per live row; at least 1
   * @param deletedPerRow deleted rows per live row, as far as {@code operationsPerRow} allows
   * @param ageDays about the time from the first operation to the last
   */
  public record Workload(
      double operationsPerRow,
      double deletedPerRow,
      EditPattern editPattern,
      int ageDays,
      int operationsPerCommit) {
    public static final double DEFAULT_DELETED_PER_ROW = 0.7;
    public static final int DEFAULT_AGE_DAYS = 730;

    public Workload {
      if (!Double.isFinite(operationsPerRow)
          || operationsPerRow < 1
          || !(deletedPerRow >= 0)
          || ageDays < 0
          || operationsPerCommit < 1) {
        throw new IllegalArgumentException(
            "Expected operationsPerRow >= 1, deletedPerRow >= 0, ageDays >= 0 and operationsPerCommit >= 1, got %s, %s, %d and %d"
                .formatted(operationsPerRow, deletedPerRow, ageDays, operationsPerCommit));
      }
    }
  }

  private final long seed;
  private final int rowCount;
  private final Workload workload;
  private final List<DatasetTable> tables;

  /** Defines a history with the default {@link Workload}, except for {@code operationsPerRow}. */
  public GeneratedDataset(long seed, int rowCount, int tableCount, double operationsPerRow) {
    this(
        seed,
        rowCount,
        tableCount,
        new Workload(
            operationsPerRow,
            Workload.DEFAULT_DELETED_PER_ROW,
            EditPattern.RECENT,
            Workload.DEFAULT_AGE_DAYS,
            MAX_OPERATIONS_PER_COMMIT));
  }

  /** Defines a history that leaves exactly {@code rowCount} rows. */
  public GeneratedDataset(long seed, int rowCount, int tableCount, Workload workload) {
    if (rowCount < 0 || tableCount < 1) {
      throw new IllegalArgumentException(
          "Expected rowCount >= 0 and tableCount >= 1, got %d and %d"
              .formatted(rowCount, tableCount));
    }
    this.seed = seed;
    this.rowCount = rowCount;
    this.workload = workload;
    tables = OrganizerModel.createTables(tableCount);
  }

  @Override
  public List<DatasetTable> getTables() {
    return tables;
  }

  @Override
  public void forEachCommit(Consumer<List<RowOperation>> visitor) {
    List<RowOperation> operations = new ArrayList<>();
    runHistory(
        operation -> {
          operations.add(operation.get());
          if (operations.size() == workload.operationsPerCommit()) {
            visitor.accept(List.copyOf(operations));
            operations.clear();
          }
        });
    if (!operations.isEmpty()) {
      visitor.accept(operations);
    }
  }

  @Override
  public void forEachLiveRow(BiConsumer<DatasetTable, List<@Nullable Object>> visitor) {
    createFinalModel().forEachLiveRow(visitor);
  }

  /** Returns a new model at the end of the history, for further operations. */
  public OrganizerModel createFinalModel() {
    return runHistory(operation -> {});
  }

  /** Applies a further operation to {@code model}, with the history's mix of kinds. */
  public RowOperation drawOperation(OrganizerModel model) {
    double selector = model.getRandom().nextDouble(workload.operationsPerRow());
    if (selector < 1 + workload.deletedPerRow() || !model.canDeleteRow()) {
      return model.insertRow().get();
    }
    return (selector < 1 + 2 * workload.deletedPerRow()
            ? model.deleteRow(workload.editPattern())
            : model.updateRow(workload.editPattern()))
        .get();
  }

  private OrganizerModel runHistory(Consumer<Supplier<RowOperation>> visitor) {
    long extraCount = Math.round(rowCount * (workload.operationsPerRow() - 1));
    long deleteCount = Math.min(Math.round(rowCount * workload.deletedPerRow()), extraCount / 2);
    long updateCount = extraCount - 2 * deleteCount;
    long insertCount = rowCount + deleteCount;
    long ageMillis = Duration.ofDays(workload.ageDays()).toMillis();
    OrganizerModel model =
        new OrganizerModel(seed, tables, rowCount, ageMillis / Math.max(1, rowCount + extraCount));
    while (insertCount + updateCount + deleteCount > 0) {
      long selector = model.getRandom().nextLong(insertCount + updateCount + deleteCount);
      if (selector < insertCount) {
        insertCount--;
        visitor.accept(model.insertRow());
      } else if (selector < insertCount + deleteCount) {
        if (model.canDeleteRow()) {
          deleteCount--;
          visitor.accept(model.deleteRow(workload.editPattern()));
        }
      } else if (model.canUpdateRow()) {
        updateCount--;
        visitor.accept(model.updateRow(workload.editPattern()));
      }
    }
    return model;
  }
}
