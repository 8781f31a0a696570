package app.dunhollow.db.tables.capture;

import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.tables.query.StatementResult;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Definition;
import app.dunhollow.db.tables.schema.OutdatedDeclarations;
import app.dunhollow.db.tables.schema.SchemaChange;
import app.dunhollow.db.tables.schema.SchemaOverride;
import app.dunhollow.db.tables.schema.SchemaStatement;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.sql.StatementNames;
import app.dunhollow.db.tables.storage.TableStore;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets a migration use the group's names while the device still has the declarations of its
 * previous app version. They differ if another device has run the migrations between the two
 * versions.
 */
final class MigrationNames {

  /**
   * The removal of the {@code outdated} parts of the override {@code initial}.
   *
   * @param required whether a statement has failed with them, which shows that the app is newer
   */
  private record Removal(SchemaOverride initial, OutdatedDeclarations outdated, boolean required) {}

  private final TableStore store;
  private final SavepointStack savepoints;
  private final PendingCopies copies;
  private final PendingSchema schema;
  private @Nullable Removal removal;

  MigrationNames(
      TableStore store, SavepointStack savepoints, PendingCopies copies, PendingSchema schema) {
    this.schema = schema;
    this.store = store;
    this.savepoints = savepoints;
    this.copies = copies;
  }

  /**
   * Runs {@code statement} with the declared names, or with the group's if it is invalid with
   * those. A migration of a table with other names tries the group's first.
   */
  StatementResult runStatement(
      ParsedStatement statement, Function<ParsedStatement, StatementResult> run) {
    if (removal != null) {
      return dropsRemovedObject(statement, removal.outdated())
          ? StatementResult.EMPTY
          : run.apply(
              StatementNames.replaceDoubleQuotes(statement, removal.outdated().getRestoredNames()));
    }
    OutdatedDeclarations outdated = store.getCatalog().getOutdatedDeclarations();
    if (outdated.getObjectNames().isEmpty()) {
      return run.apply(statement);
    }
    boolean isMigration = isMigration(statement);
    if (!isMigration
        && statement.kind() != ParsedStatement.Kind.SCHEMA_CHANGE
        && !StatementNames.containsAny(statement.sql(), outdated.getHiddenNames())) {
      return run.apply(statement);
    }
    boolean prefersGroup =
        isMigration
            && StatementNames.containsAny(statement.sql(), outdated.getAmbiguousTableNames());
    Supplier<StatementResult> withDeclaredNames =
        () -> run.apply(StatementNames.replaceDoubleQuotes(statement, outdated.getHiddenNames()));
    Supplier<StatementResult> withGroupNames =
        () -> {
          List<StatementResult> results = new ArrayList<>();
          savepoints.runAtomically(
              () -> {
                removal = new Removal(store.getCatalog().getOverride(), outdated, !prefersGroup);
                schema.editSchema(editor -> store.setOverride(outdated.toCurrentOverride()));
                results.add(runStatement(statement, run));
              });
          return results.get(0);
        };
    return prefersGroup
        ? runFirstValid(withGroupNames, withDeclaredNames)
        : runFirstValid(withDeclaredNames, withGroupNames);
  }

  /** Call when the app has declared its schema again. */
  void forgetRemoval() {
    removal = null;
  }

  /** Restores the declarations, unless the transaction was a migration. */
  void finishTransaction() {
    if (removal != null
        && !removal.required()
        && schema.getChanges().stream()
            .allMatch(change -> change.action() == SchemaChange.Action.DEFINE)) {
      Map<String, Definition> definitions = new LinkedHashMap<>(removal.initial().definitions());
      store.getCatalog().getOverride().definitions().forEach(definitions::putIfAbsent);
      schema.editSchema(editor -> store.setOverride(new SchemaOverride(definitions)));
    }
  }

  /** Returns an action that restores the present state. */
  Runnable markState() {
    Removal initial = removal;
    return () -> removal = initial;
  }

  private boolean isMigration(ParsedStatement statement) {
    if (statement.kind() != ParsedStatement.Kind.SCHEMA_CHANGE) {
      CatalogTable target = store.getCatalog().findTable(statement.table());
      return statement.source() != null && target != null && copies.isNewTable(target.getId());
    }
    SchemaStatement parsed = SchemaStatement.parse(statement.sql());
    return (parsed instanceof SchemaStatement.Alteration
            && !(parsed instanceof SchemaStatement.AddColumn))
        || parsed instanceof SchemaStatement.Drop;
  }

  /** An index, view or trigger can have existed on this device only. */
  private boolean dropsRemovedObject(ParsedStatement statement, OutdatedDeclarations outdated) {
    return statement.kind() == ParsedStatement.Kind.SCHEMA_CHANGE
        && SchemaStatement.parse(statement.sql()) instanceof SchemaStatement.Drop drop
        && drop.kind() != Definition.Kind.TABLE
        && outdated.getObjectNames().contains(Names.normalize(drop.name()))
        && store.getCatalog().findDefinition(drop.name()) == null;
  }

  private static StatementResult runFirstValid(
      Supplier<StatementResult> preferred, Supplier<StatementResult> alternative) {
    try {
      return preferred.get();
    } catch (InvalidSqlException e) {
      try {
        return alternative.get();
      } catch (InvalidSqlException other) {
        e.addSuppressed(other);
        throw e;
      }
    }
  }
}
