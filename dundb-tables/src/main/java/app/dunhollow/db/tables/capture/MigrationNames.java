package app.dunhollow.db.tables.capture;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.error.UnsupportedSchemaException;
import app.dunhollow.db.tables.query.StatementResult;
import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.schema.Definition;
import app.dunhollow.db.tables.schema.OutdatedDeclarations;
import app.dunhollow.db.tables.schema.SchemaOverride;
import app.dunhollow.db.tables.schema.SchemaStatement;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.sql.StatementNames;
import app.dunhollow.db.tables.storage.TableStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets a migration use the group's names while the device still has the declarations of its
 * previous app version. They differ if another device has run the migrations between the two
 * versions. The declarations apply until a statement shows that the app is newer. A transaction
 * that has resolved an ambiguous name for the wrong version runs again, or else is refused.
 */
final class MigrationNames {
  private final TableStore store;
  private final SavepointStack savepoints;
  private final PendingCopies copies;
  private final PendingSchema schema;

  /** The declarations that this transaction has removed. */
  private @Nullable OutdatedDeclarations removed;

  /** Whether no statement has shown yet that the app is newer than {@link #removed}. */
  private boolean isRemovalTentative;

  /** Whether the app has a result that the group's names would have changed. */
  private boolean dependsOnDeclarations;

  /** Those of the first statement that would have had another effect with the group's names. */
  private @Nullable StatementChoices ambiguousChoices;

  MigrationNames(
      TableStore store, SavepointStack savepoints, PendingCopies copies, PendingSchema schema) {
    this.schema = schema;
    this.store = store;
    this.savepoints = savepoints;
    this.copies = copies;
  }

  StatementResult runStatement(
      ParsedStatement statement, Function<ParsedStatement, StatementResult> run) {
    if (!statement.isQuery() && !store.hasDeclaredSchema()) {
      replaceSupersededRules(statement);
    }
    if (!statement.isQuery()) {
      replaceDestructiveRules();
    }
    if (removed != null) {
      return runAfterRemoval(statement, removed, run);
    }
    OutdatedDeclarations outdated = store.getCatalog().getOutdatedDeclarations();
    if (outdated.getObjectNames().isEmpty() && !hasUnpublishedObjects()) {
      return run.apply(statement);
    }
    if (copies.getChoices().usesGroupNames) {
      ambiguousChoices = null;
      return runWithGroupNames(statement, run, false);
    }
    SchemaStatement parsed = parseSchemaStatement(statement);
    boolean isAmbiguous = outdated.isAmbiguous(statement);
    Supplier<StatementResult> withDeclaredNames =
        () -> {
          StatementResult result =
              run.apply(StatementNames.replaceDoubleQuotes(statement, outdated.getHiddenNames()));
          if (isAmbiguous && ambiguousChoices == null) {
            ambiguousChoices = copies.getChoices();
          }
          return result;
        };
    if ((isMigration(parsed)
            && StatementNames.containsAny(statement.sql(), outdated.getChangedTableNames()))
        || (!isExistingObject(parsed) && referencesHiddenName(statement, outdated))
        || (outdated.hasReusedNames() && addsUndeclaredColumn(parsed))
        || (hasUnpublishedObjects()
            && !isRepeatable(parsed)
            && StatementNames.containsAny(statement.sql(), outdated.getUnpublishedNames()))) {
      return runFirstValid(() -> runWithGroupNames(statement, run, false), withDeclaredNames);
    }
    boolean isCopy = copies.fillsNewTable(statement);
    if (isCopy && isAmbiguous && !store.hasDeclaredSchema()) {
      // A rebuild shows itself only at its DROP, and migrations precede ensureSchema.
      return runFirstValid(() -> runWithGroupNames(statement, run, true), withDeclaredNames);
    }
    return isCopy
            || isMigration(parsed)
            || StatementNames.containsAny(statement.sql(), outdated.getHiddenNames())
        ? runFirstValid(withDeclaredNames, () -> runWithGroupNames(statement, run, false))
        : withDeclaredNames.get();
  }

  boolean isAmbiguous(ParsedStatement statement) {
    return removed == null && store.getCatalog().getOutdatedDeclarations().isAmbiguous(statement);
  }

  /** Returns whether a later statement can give an earlier one the group's names. */
  boolean hasOpenChoices() {
    return ambiguousChoices != null;
  }

  /** See {@link LocalTransaction#useGroupNames}. */
  void useGroupNames() {
    if (removed == null
        && !store.hasDeclaredSchema()
        && (hasUnpublishedObjects()
            || store.getCatalog().getOutdatedDeclarations().hasSupersededRules()
            || !store.getCatalog().getOutdatedDeclarations().getObjectNames().isEmpty())) {
      removeDeclarations();
    }
  }

  void keepDeclaredNames() {
    dependsOnDeclarations = true;
  }

  /** Call when the app has declared its schema again. */
  void forgetRemoval() {
    removed = null;
    isRemovalTentative = false;
    dependsOnDeclarations = false;
    ambiguousChoices = null;
  }

  /** Call at the end of the transaction. */
  void checkRemoval() {
    if (isRemovalTentative) {
      throw createRefusal(requireNonNull(removed));
    }
  }

  /** Returns an action that restores the present state. */
  Runnable markState() {
    OutdatedDeclarations initial = removed;
    boolean wasTentative = isRemovalTentative;
    return () -> {
      removed = initial;
      isRemovalTentative = wasTentative;
    };
  }

  /**
   * Migrations precede ensureSchema, so until that call a write can be a part of one. An old app
   * version restores its rules by that call.
   */
  private void replaceSupersededRules(ParsedStatement write) {
    Catalog catalog = store.getCatalog();
    OutdatedDeclarations outdated = catalog.getOutdatedDeclarations();
    if (outdated.hasSupersededRules()) {
      SchemaOverride current =
          outdated.replaceSupersededRules(
              StatementNames.listNames(write.sql()).stream()
                  .anyMatch(name -> catalog.findDefinition(name) instanceof Definition.View));
      if (!current.equals(catalog.getOverride())) {
        schema.editSchema(editor -> store.setOverride(current));
      }
    }
  }

  private void replaceDestructiveRules() {
    OutdatedDeclarations outdated = store.getCatalog().getOutdatedDeclarations();
    if (outdated.hasDestructiveRules()) {
      schema.editSchema(editor -> store.setOverride(outdated.replaceDestructiveRules()));
    }
  }

  private boolean isExistingObject(@Nullable SchemaStatement statement) {
    return statement instanceof SchemaStatement.Create create
        && store.getCatalog().findDefinition(create.definition().name()) != null;
  }

  /** SQLite accepts a definition that names a missing table, so no failure would reveal that. */
  private boolean referencesHiddenName(ParsedStatement statement, OutdatedDeclarations outdated) {
    if (statement.kind() != ParsedStatement.Kind.SCHEMA_CHANGE) {
      return false;
    }
    Catalog catalog = store.getCatalog();
    Set<String> names = StatementNames.listNames(statement.sql());
    boolean canNameColumn =
        !store.hasDeclaredSchema()
            && !Collections.disjoint(names, Set.of("references", "view", "trigger"));
    names.retainAll(outdated.getHiddenNames());
    return names.stream()
        .anyMatch(
            name ->
                catalog.getReplicated().findTable(name) != null
                    ? catalog.findDefinition(name) == null
                    : canNameColumn);
  }

  private StatementResult runWithGroupNames(
      ParsedStatement statement,
      Function<ParsedStatement, StatementResult> run,
      boolean isTentative) {
    List<StatementResult> results = new ArrayList<>();
    savepoints.runAtomically(
        () -> {
          OutdatedDeclarations outdated = removeDeclarations();
          isRemovalTentative = isTentative;
          results.add(runAfterRemoval(statement, outdated, run));
          if (dependsOnDeclarations) {
            throw createRefusal(outdated);
          }
          if (ambiguousChoices != null) {
            throw new ReplayRequest(
                List.of(ambiguousChoices),
                (choices, isApplied) -> choices.usesGroupNames = isApplied,
                createRefusal(outdated),
                true);
          }
        });
    return results.get(0);
  }

  /**
   * Returns whether the app is starting, and has declared objects as a reader. Those would collide
   * with the migrations that its role has prevented.
   */
  private boolean hasUnpublishedObjects() {
    return !store.hasDeclaredSchema()
        && !store.getCatalog().getOutdatedDeclarations().getUnpublishedNames().isEmpty();
  }

  private static boolean isRepeatable(@Nullable SchemaStatement statement) {
    return statement == null
        || (statement instanceof SchemaStatement.Create create
            && (create.ifNotExists() || create.local()));
  }

  private OutdatedDeclarations removeDeclarations() {
    OutdatedDeclarations outdated = store.getCatalog().getOutdatedDeclarations();
    schema.editSchema(
        editor -> {
          store.setOverride(outdated.toCurrentOverride(!store.hasDeclaredSchema()));
          store.setOverride(
              store.getCatalog().getOutdatedDeclarations().replaceSupersededRules(true));
        });
    removed = outdated;
    return outdated;
  }

  private StatementResult runAfterRemoval(
      ParsedStatement statement,
      OutdatedDeclarations outdated,
      Function<ParsedStatement, StatementResult> run) {
    SchemaStatement parsed = parseSchemaStatement(statement);
    if (dropsRemovedObject(parsed, outdated)) {
      return StatementResult.EMPTY;
    }
    StatementResult result =
        run.apply(StatementNames.replaceDoubleQuotes(statement, outdated.getRestoredNames()));
    isRemovalTentative =
        isRemovalTentative
            && !(parsed instanceof SchemaStatement.Alteration)
            && !(isMigration(parsed)
                && StatementNames.containsAny(statement.sql(), outdated.getChangedTableNames()))
            && !StatementNames.containsAny(statement.sql(), outdated.getHiddenNames());
    return result;
  }

  private static UnsupportedSchemaException createRefusal(OutdatedDeclarations outdated) {
    return new UnsupportedSchemaException(
        "A migration on another device has changed "
            + String.join(", ", new TreeSet<>(outdated.getObjectNames()))
            + " since this device's last ensureSchema, and the transaction has two meanings. First call ensureSchema: with no statements before a migration, or else with the app's schema");
  }

  private static @Nullable SchemaStatement parseSchemaStatement(ParsedStatement statement) {
    return statement.kind() == ParsedStatement.Kind.SCHEMA_CHANGE
        ? SchemaStatement.parse(statement.sql())
        : null;
  }

  /** An old app version can repeat a CREATE or an ADD COLUMN at each start. */
  private static boolean isMigration(@Nullable SchemaStatement statement) {
    return (statement instanceof SchemaStatement.Alteration
            && !(statement instanceof SchemaStatement.AddColumn))
        || statement instanceof SchemaStatement.Drop;
  }

  private boolean addsUndeclaredColumn(@Nullable SchemaStatement statement) {
    if (statement instanceof SchemaStatement.AddColumn addition
        && !store.getCatalog().isLocal(addition.table())
        && store.getCatalog().findDefinition(addition.table()) instanceof Definition.Table table) {
      try {
        return addition.addColumn().apply(table).columns().size() > table.columns().size();
      } catch (InvalidSqlException e) {
        return false;
      }
    }
    return false;
  }

  /** An index, view or trigger can have existed on this device only. */
  private boolean dropsRemovedObject(
      @Nullable SchemaStatement statement, OutdatedDeclarations outdated) {
    return statement instanceof SchemaStatement.Drop drop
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
