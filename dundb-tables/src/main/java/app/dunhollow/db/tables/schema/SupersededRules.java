package app.dunhollow.db.tables.schema;

import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.StatementNames;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds the foreign keys, constraints, defaults, triggers and views among a device's declarations
 * that a migration of the group has replaced. They decide what a write does, so a later migration
 * must not run under them. See journal/bugs/skipped-version-cascades.md.
 */
final class SupersededRules {

  private final Catalog catalog;

  /** The group's definitions under the declared names. */
  private final Catalog group;

  private final Set<String> outdatedTableNames;

  /** {@code outdatedNames} are the declared objects whose names or columns differ. */
  SupersededRules(Catalog catalog, Set<String> outdatedNames) {
    this.catalog = catalog;
    group = new Catalog(catalog.getReplicated(), catalog.getOverride(), catalog.getCalledOrdinal());
    outdatedTableNames = new HashSet<>(outdatedNames);
  }

  /**
   * Returns the declarations with the group's rules in place of the superseded ones. Tables and
   * columns keep their declared names.
   *
   * @param replacesViews whether that includes the views which the group has defined again
   */
  SchemaOverride replaceRules(boolean replacesViews) {
    List<Definition> definitions = new ArrayList<>(catalog.getOverride().definitions().values());
    definitions.replaceAll(
        declared -> declared instanceof Definition.Table table ? replaceRules(table) : declared);
    definitions.removeIf(
        declared ->
            (declared instanceof Definition.Trigger
                    || (declared instanceof Definition.Index index && index.unique())
                    || (declared instanceof Definition.View
                        && replacesViews
                        && group.findDefinition(declared.name()) != null))
                && isSuperseded(declared));
    return createOverride(definitions);
  }

  /** The present app version can declare an index or trigger that its own rebuild has removed. */
  private boolean isSuperseded(Definition declared) {
    String name = Names.normalize(declared.name());
    return catalog.wasDropped(name)
        && !catalog.toReplicatedNames(declared).equals(catalog.getReplicated().findDefinition(name))
        && (outdatedTableNames.contains(declared.table())
            || group.findDefinition(name) != null
            || catalog.getChanges().stream()
                .anyMatch(
                    change ->
                        change.dropped()
                            && Names.normalize(change.definition().name()).equals(name)));
  }

  private Definition.Table replaceRules(Definition.Table declared) {
    CatalogTable table = group.findTable(declared.name());
    if (table == null || !group.wasRebuilt(table) || table.getDefinition().equals(declared)) {
      return declared;
    }
    Definition.Table present = table.getDefinition();
    List<Definition.Table> formers = listFormerDefinitions(table);
    Set<String> unknownIds = new HashSet<>();
    present.columns().stream()
        .filter(column -> declared.findColumn(column.id()) == null)
        .forEach(column -> unknownIds.add(column.id()));
    Definition.Table known = present.withoutColumns(unknownIds);

    List<Column> columns = new ArrayList<>(declared.columns());
    columns.replaceAll(
        column ->
            selectRule(declared, present, formers, definition -> definition.findColumn(column.id()))
                .filter(column::storesLike)
                .orElse(column));
    Set<ForeignKey> foreignKeys = new LinkedHashSet<>();
    for (ForeignKey key : known.mergeWith(declared).foreignKeys()) {
      Function<Definition.Table, @Nullable ForeignKey> findKey =
          definition -> findForeignKey(definition, key);
      // A cascade that no definition of the group has can be older than the rebuild too.
      boolean cascades =
          hasCascade(declared, key)
              && key.columns().stream().allMatch(id -> known.findColumn(id) != null);
      (cascades
              ? Optional.ofNullable(findKey.apply(known))
              : selectRule(declared, known, formers, findKey))
          .ifPresent(foreignKeys::add);
    }
    List<TableConstraint> constraints = new ArrayList<>();
    for (TableConstraint constraint : known.mergeWith(declared).constraints()) {
      selectRule(
              declared,
              known,
              formers,
              definition -> definition.constraints().contains(constraint) ? constraint : null)
          .ifPresent(constraints::add);
    }
    if (columns.equals(declared.columns())
        && foreignKeys.equals(new HashSet<>(declared.foreignKeys()))
        && new HashSet<>(constraints).equals(new HashSet<>(declared.constraints()))) {
      return declared;
    }
    outdatedTableNames.add(Names.normalize(declared.name()));
    return new Definition.Table(
        declared.name(), columns, declared.keyIds(), new ArrayList<>(foreignKeys), constraints);
  }

  /**
   * A declared rule is newer than the group's {@code present} one, unless the group once had it.
   */
  private static <T> Optional<T> selectRule(
      Definition.Table declared,
      Definition.Table present,
      List<Definition.Table> formers,
      Function<Definition.Table, @Nullable T> findRule) {
    T rule = findRule.apply(declared);
    return Optional.ofNullable(
        formers.stream().anyMatch(former -> Objects.equals(findRule.apply(former), rule))
            ? findRule.apply(present)
            : rule);
  }

  /** Returns {@code table} before each rebuild or DROP COLUMN, under the declared names. */
  private List<Definition.Table> listFormerDefinitions(CatalogTable table) {
    List<Definition.Table> definitions = new ArrayList<>();
    Set<Integer> revisions = new HashSet<>();
    for (SchemaChange change : group.getTableChanges(table.getId())) {
      if ((change.action() == SchemaChange.Action.REBUILD
              || change.action() == SchemaChange.Action.DROP_COLUMN)
          && revisions.add(change.revision())) {
        Catalog earlier =
            new Catalog(
                catalog.createCatalogBefore(change.revision()),
                catalog.getOverride(),
                catalog.getCalledOrdinal());
        Optional.ofNullable(earlier.findTableById(table.getId()))
            .ifPresent(former -> definitions.add(former.getDefinition()));
      }
    }
    return definitions;
  }

  /**
   * Returns the declarations without the superseded rules that delete or overwrite rows. A running
   * process cannot tell an old app version's write from a later version's migration, so these apply
   * to neither. An old version already sees the writes of newer ones, which lack them too.
   */
  SchemaOverride replaceDestructiveRules() {
    List<Definition> definitions = new ArrayList<>(catalog.getOverride().definitions().values());
    definitions.replaceAll(
        declared -> declared instanceof Definition.Table table ? replaceCascades(table) : declared);
    definitions.removeIf(
        declared ->
            declared instanceof Definition.Trigger trigger
                && isSuperseded(trigger)
                && changesExistingRows(trigger)
                && wasGroupTrigger(trigger));
    return createOverride(definitions);
  }

  private SchemaOverride createOverride(List<Definition> definitions) {
    return new SchemaOverride(
        SchemaOverride.fromDefinitions(definitions).definitions(),
        catalog.getOverride().hasInitialLayout());
  }

  private static boolean changesExistingRows(Definition.Trigger trigger) {
    return trigger.statements().stream()
        .anyMatch(sql -> StatementNames.containsAny(sql, Set.of("delete", "update", "replace")));
  }

  /** Returns false for a trigger that only reuses the name of a dropped one. */
  private boolean wasGroupTrigger(Definition.Trigger declared) {
    List<List<String>> spellings =
        List.of(
            StatementNames.listTokens(declared.toSql()),
            StatementNames.listTokens(catalog.toReplicatedNames(declared).toSql()));
    return catalog.getChanges().stream()
        .map(SchemaChange::definition)
        .filter(former -> Names.normalize(former.name()).equals(Names.normalize(declared.name())))
        .anyMatch(former -> spellings.contains(StatementNames.listTokens(former.toSql())));
  }

  /**
   * Gives each ON DELETE CASCADE that a migration has removed the group's action, if it has one.
   */
  private Definition.Table replaceCascades(Definition.Table declared) {
    CatalogTable table = group.findTable(declared.name());
    if (table == null) {
      return declared;
    }
    List<Column> columns = new ArrayList<>(declared.columns());
    List<ForeignKey> foreignKeys = new ArrayList<>();
    for (ForeignKey key : declared.foreignKeys()) {
      if (!hasCascade(declared, key)
          || hasCascade(table.getDefinition(), key)
          || listFormerDefinitions(table).stream().noneMatch(former -> hasCascade(former, key))) {
        foreignKeys.add(key);
        continue;
      }
      outdatedTableNames.add(Names.normalize(declared.name()));
      ForeignKey present = findForeignKey(table.getDefinition(), key);
      if (present != null && present.onDelete().writesChildren()) {
        foreignKeys.add(present);
        // The declared NOT NULL or default would apply to the value that the action assigns.
        columns.replaceAll(
            column ->
                Optional.ofNullable(table.getDefinition().findColumn(column.id()))
                    .filter(shared -> key.columns().contains(shared.id()))
                    .filter(column::storesLike)
                    .orElse(column));
      }
    }
    return new Definition.Table(
        declared.name(), columns, declared.keyIds(), foreignKeys, declared.constraints());
  }

  private static boolean hasCascade(Definition.Table table, ForeignKey key) {
    ForeignKey found = findForeignKey(table, key);
    return found != null && found.onDelete() == ForeignKey.Action.CASCADE;
  }

  /** Returns the foreign key of {@code table} that has the columns of {@code key}. */
  private static @Nullable ForeignKey findForeignKey(Definition.Table table, ForeignKey key) {
    return table.foreignKeys().stream()
        .filter(other -> other.columns().equals(key.columns()))
        .findAny()
        .orElse(null);
  }
}
