package app.dunhollow.db.tables.capture;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.error.ConstraintViolationException;
import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Relation;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.storage.SqlConnection;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Verifies that the keys which a transaction has touched leave no child without its parent. */
final class ReferenceChecks {
  /** {@code values} are a child's new reference, or a parent's former key. */
  private record Check(Relation relation, List<@Nullable Object> values) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Check check
          && relation.equals(check.relation)
          && values.equals(check.values);
    }

    /** Omits the relation, which is expensive to hash. */
    @Override
    public int hashCode() {
      return values.hashCode();
    }
  }

  private final SqlConnection connection;
  private final Set<Check> stagedChecks = new LinkedHashSet<>();
  private List<Check> deferredChecks = new ArrayList<>();

  /** The relations whose parent tables had children when they were dropped. */
  private final List<Relation> droppedRelations = new ArrayList<>();

  ReferenceChecks(SqlConnection connection) {
    this.connection = connection;
  }

  /** Call before an ordinary DROP of {@code name}. */
  void prepareForDrop(Catalog catalog, String name) {
    CatalogTable table = catalog.findTable(name);
    for (Relation relation : Relation.listRelations(catalog)) {
      if (relation.parent() == table && connection.queryValue(relation.toChildSql(true)) != null) {
        droppedRelations.add(relation);
      }
    }
  }

  /** Call at the end, so that a migration can drop a parent first, or create it again. */
  void checkDroppedParents(Catalog catalog) {
    for (Relation dropped : droppedRelations) {
      CatalogTable parent = catalog.findTableById(requireNonNull(dropped.parent()).getId());
      for (Relation relation : Relation.listRelations(catalog)) {
        if (parent != null
            && parent.isDropped()
            && relation.child().getId().equals(dropped.child().getId())
            && relation.foreignKey().parentTable().equals(dropped.foreignKey().parentTable())
            && connection.queryValue(relation.toChildSql(false)) != null) {
          throw new ConstraintViolationException(
              "FOREIGN KEY constraint failed: rows of "
                  + relation.child().getName()
                  + " reference "
                  + parent.getDefinition().name()
                  + "; delete its rows before DROP TABLE");
        }
      }
    }
  }

  void stageCheck(Relation relation, List<@Nullable Object> values) {
    if (!values.contains(null)) {
      stagedChecks.add(new Check(relation, values));
    }
  }

  /** Runs the staged immediate checks, and keeps the deferred ones if all of those pass. */
  void runStatementChecks() {
    List<Check> deferred = new ArrayList<>();
    for (Check check : stagedChecks) {
      if (check.relation().foreignKey().deferred()) {
        deferred.add(check);
      } else {
        runCheck(check);
      }
    }
    deferredChecks.addAll(deferred);
  }

  void discardStagedChecks() {
    stagedChecks.clear();
  }

  void runDeferredChecks() {
    if (!deferredChecks.isEmpty()) {
      new LinkedHashSet<>(deferredChecks).forEach(this::runCheck);
      deferredChecks = new ArrayList<>();
    }
  }

  /** Returns an action that restores the present deferred checks. */
  Runnable markState() {
    List<Check> checks = deferredChecks;
    int checkCount = checks.size();
    return () -> {
      checks.subList(checkCount, checks.size()).clear();
      deferredChecks = checks;
    };
  }

  private void runCheck(Check check) {
    Relation relation = check.relation();
    String parentCondition =
        Names.joinSql(relation.parentColumns(), " AND ", column -> Names.quote(column) + " = ?");
    boolean hasParent =
        relation.parent() != null && hasRow(relation.parent(), parentCondition, check.values());
    if (!hasParent
        && hasRow(
            relation.child(),
            relation.toChildCondition(index -> "?" + (index + 1)),
            check.values())) {
      throw new ConstraintViolationException(
          "FOREIGN KEY constraint failed: "
              + relation.child().getName()
              + " references "
              + relation.foreignKey().parentTable());
    }
  }

  private boolean hasRow(CatalogTable table, String condition, List<@Nullable Object> values) {
    String sql = "SELECT 1 FROM " + Names.quote(table.getName()) + " WHERE " + condition;
    return connection.queryValue(sql, values.toArray()) != null;
  }
}
