package app.dunhollow.db.tables.capture;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.merge.Merger;
import app.dunhollow.db.tables.migration.CopySelect;
import app.dunhollow.db.tables.migration.RowMigrator;
import app.dunhollow.db.tables.migration.RuleFactory;
import app.dunhollow.db.tables.migration.RuleGuard;
import app.dunhollow.db.tables.row.MigrationStage;
import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Column;
import app.dunhollow.db.tables.schema.ColumnHistory;
import app.dunhollow.db.tables.schema.MigrationRecord;
import app.dunhollow.db.tables.schema.NamedMigrations;
import app.dunhollow.db.tables.schema.RowRule;
import app.dunhollow.db.tables.schema.SchemaStatement;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the statements of one named migration. A schema statement runs as in any transaction. Each
 * other statement becomes a {@link RowRule}, so that it also reaches the rows that arrive later.
 * See journal/named-migrations.md.
 */
final class NamedMigrationRunner {

  /** A column by its table and its stored id. */
  private record ColumnId(ByteString tableId, String storedId) {}

  private final TableStore store;
  private final PendingSchema schema;
  private final VersionSource versions;
  private final Merger merger;
  private final RowMigrator migrator;
  private final Consumer<ParsedStatement> execute;
  private final String name;
  private final int ordinal;
  private final Catalog initialCatalog;
  private final Set<ColumnId> unassignedColumns = new HashSet<>();
  private final Set<ColumnId> outputColumns = new HashSet<>();

  /** The source of each copy whose rebuild has not ended, by that copy. */
  private final Map<ByteString, ByteString> copySourceIds = new HashMap<>();

  /** The number of INSERT and DELETE rules, by the ids of their source and target. */
  private final Map<List<ByteString>, Integer> ruleCounts = new HashMap<>();

  private int stepCount;
  private boolean hasDeleteRule;

  /**
   * {@code execute} runs a statement of the transaction without its triggers, and saves its rows.
   */
  NamedMigrationRunner(
      TableStore store,
      PendingSchema schema,
      VersionSource versions,
      Merger merger,
      RowMigrator migrator,
      Consumer<ParsedStatement> execute,
      String name) {
    this.store = store;
    this.schema = schema;
    this.versions = versions;
    this.merger = merger;
    this.migrator = migrator;
    this.execute = execute;
    this.name = name;
    initialCatalog = store.getCatalog();
    ordinal = initialCatalog.getMigrations().getHighestOrdinal() + 1;
    Limits.checkLimit("Count of named migrations", ordinal, MigrationStage.MAX_ORDINAL);
  }

  void runStatements(List<MigrationStatement> statements) {
    versions.setStage(MigrationStage.forApp(ordinal));
    addRecord(0, null);
    for (int index = 0; index < statements.size(); index++) {
      try {
        runStatement(
            statements.get(index).bindParameters(store.getCatalog()),
            statements.subList(index + 1, statements.size()));
      } catch (DunDbException e) {
        throw e.initStatementIndex(index);
      }
      copySourceIds.keySet().removeIf(copyId -> store.getCatalog().findTableById(copyId) == null);
      if (copySourceIds.isEmpty()) {
        versions.setStage(MigrationStage.forApp(ordinal));
      }
    }
  }

  /**
   * Returns whether a result has the name and the affinity of a column that existed before. A
   * release without named migrations would show it to the app versions that declare that column.
   */
  boolean hasReusedColumnName() {
    for (ColumnId output : outputColumns) {
      CatalogTable before = initialCatalog.findTableById(output.tableId());
      CatalogTable after = store.getCatalog().findTableById(output.tableId());
      Column column = after == null ? null : after.findStoredColumn(output.storedId());
      Column former =
          before == null || column == null ? null : before.getDefinition().findColumn(column.id());
      if (column != null && former != null && former.storesLike(column)) {
        return true;
      }
    }
    return false;
  }

  boolean hasDeleteRule() {
    return hasDeleteRule;
  }

  private void runStatement(ParsedStatement statement, List<MigrationStatement> laterStatements) {
    schema.runDeferredDrops(statement);
    if (statement.kind() == ParsedStatement.Kind.SCHEMA_CHANGE) {
      changeSchema(statement);
      return;
    }
    if (statement.isQuery() || statement.returnsRows()) {
      throw RuleGuard.createRefusal("return rows", "run the query before or after it");
    }
    if (store.getCatalog().writesSearchIndex(statement)) {
      execute.accept(statement);
      return;
    }
    CatalogTable table = RuleFactory.getReplicatedTable(statement.table(), store.getCatalog());
    if (copySourceIds.containsKey(table.getId()) || copySourceIds.containsValue(table.getId())) {
      throw RuleGuard.createRefusal(
          "write to " + table.getName() + " between a rebuild's INSERT and its DROP TABLE",
          "move the statement after the DROP TABLE");
    }
    switch (statement.kind()) {
      case UPDATE -> runUpdate(statement, table);
      case INSERT -> runInsert(statement, table, laterStatements);
      default -> {
        addDeleteRule(statement);
        execute.accept(statement);
      }
    }
  }

  private void changeSchema(ParsedStatement statement) {
    Catalog before = store.getCatalog();
    SchemaStatement parsed = SchemaStatement.parse(statement.sql());
    String objectName = "";
    if (parsed instanceof SchemaStatement.Create create) {
      objectName = create.definition().name();
    } else if (parsed instanceof SchemaStatement.Alteration alteration) {
      objectName = alteration.table();
    } else if (parsed instanceof SchemaStatement.Drop drop) {
      objectName = drop.name();
    }
    execute.accept(statement);
    if (before.isLocal(objectName) || store.getCatalog().isLocal(objectName)) {
      throw RuleFactory.createLocalRefusal(objectName);
    }
    if (parsed instanceof SchemaStatement.AddColumn) {
      CatalogTable table = store.getCatalog().getTable(objectName);
      for (Column column : table.getValueColumns()) {
        if (before.getTable(objectName).getDefinition().findColumn(column.id()) == null) {
          unassignedColumns.add(new ColumnId(table.getId(), table.getStoredId(column)));
        }
      }
    }
  }

  /** An assigned column that can have values is replaced by a new one with the same definition. */
  private void runUpdate(ParsedStatement statement, CatalogTable table) {
    List<Column> converted = RuleFactory.listAssignedColumns(statement, table);
    converted.removeIf(
        column -> unassignedColumns.remove(new ColumnId(table.getId(), table.getStoredId(column))));
    List<String> newIds = table.assignStoredIds(converted, column -> null);
    Map<String, String> convertedIds = new LinkedHashMap<>();
    converted.forEach(column -> convertedIds.put(column.id(), newIds.get(convertedIds.size())));
    RowRule rule = createFactory().createUpdateRule(statement, convertedIds);
    if (!converted.isEmpty()) {
      schema.editSchema(editor -> editor.replaceColumns(table, convertedIds));
    }
    rule.outputIds()
        .values()
        .forEach(storedId -> outputColumns.add(new ColumnId(table.getId(), storedId)));
    applyRule(rule);
  }

  private void runInsert(
      ParsedStatement statement, CatalogTable target, List<MigrationStatement> laterStatements) {
    CatalogTable source = RuleFactory.findQuerySource(statement, store.getCatalog());
    RowRule rule =
        createFactory()
            .createInsertRule(
                statement,
                source,
                initialCatalog.findTableById(target.getId()) == null
                    && initialCatalog.findTable(target.getName()) == null);
    if (source == null) {
      stepCount++;
      migrator.insertConstantRows(rule);
      migrator.processBacklog(Integer.MAX_VALUE);
      return;
    }
    CopySelect select = CopySelect.parse(rule.sql(), source);
    List<String> columnIds = new ArrayList<>(rule.outputIds().keySet());
    if (select != null
        && select.terms().size() == columnIds.size()
        && keepsKey(select, columnIds, source, target)
        && replacesSource(source, target, laterStatements)) {
      copyTable(select, columnIds, source, target, statement.conflictPolicy());
    } else {
      applyRule(rule);
    }
  }

  private static boolean keepsKey(
      CopySelect select, List<String> columnIds, CatalogTable source, CatalogTable target) {
    Set<Column> sourceKey = new HashSet<>(source.getKeyColumns());
    for (Column column : target.getKeyColumns()) {
      int index = columnIds.indexOf(column.id());
      Column copied = index < 0 ? null : select.findCopiedColumn(index, source);
      if (index < 0 && source.hasAssignedKey() && target.hasAssignedKey()) {
        return true;
      }
      if (copied == null || copied.affinity() != column.affinity() || !sourceKey.remove(copied)) {
        return false;
      }
    }
    return sourceKey.isEmpty();
  }

  /** Returns whether the new table {@code target} takes the place of {@code source}. */
  private boolean replacesSource(
      CatalogTable source, CatalogTable target, List<MigrationStatement> laterStatements) {
    if (initialCatalog.findTableById(target.getId()) != null
        || !store.getRows(target.getId()).isEmpty()
        || copySourceIds.containsValue(source.getId())) {
      return false;
    }
    String sourceName = Names.normalize(source.getName());
    String heirName = Names.normalize(target.getName());
    boolean isDropped = false;
    for (MigrationStatement later : laterStatements) {
      SchemaStatement parsed = later.findSchemaStatement();
      if (parsed instanceof SchemaStatement.Drop drop
          && Names.normalize(drop.name()).equals(sourceName)) {
        isDropped = true;
      }
      if (parsed instanceof SchemaStatement.RenameTable rename
          && Names.normalize(rename.newName()).equals(sourceName)) {
        return Names.normalize(rename.table()).equals(heirName);
      }
    }
    CatalogTable initial = initialCatalog.findTableById(source.getId());
    CatalogTable namesake =
        initial == null ? null : store.getCatalog().findTable(initial.getName());
    boolean hasLostName = namesake != null && !namesake.getId().equals(source.getId());
    return hasLostName ? requireNonNull(namesake).getId().equals(target.getId()) : isDropped;
  }

  /** Computes each expression into a new column of the source, which the copy then continues. */
  private void copyTable(
      CopySelect select,
      List<String> columnIds,
      CatalogTable source,
      CatalogTable target,
      String conflictPolicy) {
    String sourceSql = Names.quote(source.getName());
    Set<Column> copiedColumns = new HashSet<>();
    List<String> names = new ArrayList<>();
    List<String> assignments = new ArrayList<>();
    for (int index = 0; index < columnIds.size(); index++) {
      Column column = target.resolveColumn(columnIds.get(index));
      Column copied = select.findCopiedColumn(index, source);
      if (copied != null
          && !copied.isGenerated()
          && (source.getKeyColumns().contains(copied) == target.getKeyColumns().contains(column))
          && copiedColumns.add(copied)) {
        names.add(copied.id());
        continue;
      }
      CatalogTable extended = store.getCatalog().getTable(source.getName());
      String columnName =
          ColumnHistory.createUnusedName(
              column.id(),
              id -> id.equals(column.id()) || extended.getDefinition().findColumn(id) != null);
      String defaultSql =
          column.getConstantDefaultSql().isEmpty() ? "" : " DEFAULT " + column.defaultSql();
      changeSchema(
          ParsedStatement.parse(
              String.format(
                  "ALTER TABLE %s ADD %s %s%s",
                  sourceSql, Names.quote(columnName), column.type(), defaultSql)));
      names.add(columnName);
      // The subquery accepts an alias of the term, and hides the new columns from other terms.
      assignments.add(Names.quote(columnName) + " = (SELECT " + select.terms().get(index) + "\n)");
    }
    String aliasedSql = sourceSql + " AS " + select.alias();
    if (!assignments.isEmpty()) {
      runUpdate(
          ParsedStatement.parse("UPDATE " + aliasedSql + " SET " + String.join(", ", assignments)),
          store.getCatalog().getTable(source.getName()));
    }
    String conditionSql =
        select.condition().isEmpty() ? "" : " WHERE (" + select.condition() + "\n)";
    if (!conditionSql.isEmpty()) {
      addDeleteRule(
          ParsedStatement.parse("DELETE FROM " + aliasedSql + conditionSql + " IS NOT TRUE"));
    }
    execute.accept(
        ParsedStatement.parse(
            String.format(
                "INSERT %s INTO %s (%s) SELECT %s FROM %s%s",
                conflictPolicy.equals("ignore") ? "OR IGNORE" : "",
                Names.quote(target.getName()),
                Names.quoteAll(columnIds),
                Names.quoteAll(names),
                aliasedSql,
                conditionSql)));
    copySourceIds.put(target.getId(), source.getId());
  }

  /** Also gives the deletes that follow the stage of the rule. */
  private void addDeleteRule(ParsedStatement statement) {
    RowRule rule = createFactory().createDeleteRule(statement);
    hasDeleteRule = true;
    migrator.setNewRule(rule);
    addRecord(stepCount++, rule);
    versions.setStage(rule.stage());
  }

  private void applyRule(RowRule rule) {
    migrator.setNewRule(rule);
    NamedMigrations previous = store.getCatalog().getMigrations();
    addRecord(stepCount++, rule);
    merger.getMigrationBacklog().addScans(previous);
    migrator.processBacklog(Integer.MAX_VALUE);
  }

  private RuleFactory createFactory() {
    Limits.checkLimit(
        "Count of the migration's INSERT, UPDATE and DELETE statements",
        stepCount + 1L,
        MigrationStage.MAX_STEP + 1L);
    return new RuleFactory(
        store.getCatalog(), this::assignRuleId, MigrationStage.forStep(ordinal, stepCount));
  }

  /** The id does not depend on the statement's index, which an app version may have changed. */
  private ByteString assignRuleId(ByteString sourceId, ByteString targetId) {
    int count = ruleCounts.merge(List.of(sourceId, targetId), 1, Integer::sum);
    return RowRule.createId(name, sourceId, targetId, count - 1);
  }

  private void addRecord(int step, @Nullable RowRule rule) {
    schema.editSchema(
        editor ->
            editor.addMigrationRecord(
                new MigrationRecord(versions.getAuthor(), name, ordinal, step, rule)));
  }
}
