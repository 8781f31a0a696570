package app.dunhollow.db.tables.capture;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.error.UnsupportedSchemaException;
import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Definition;
import app.dunhollow.db.tables.schema.SchemaStatement;
import app.dunhollow.db.tables.schema.TableCopy;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.sql.StatementNames;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the copy that continues a dropped table, and verifies each choice at the commit. Of
 * several copies, it is the one that gets the table's name, and a copy of several tables continues
 * only the one whose name it gets. A later statement decides that, so the DROP is deferred until a
 * statement could notice it.
 */
final class PendingRebuilds {

  /**
   * A rebuild whose table does not yet have one of its {@code sourceNames} again.
   *
   * @param reservesName whether another table of that name would lack concurrent values or
   *     references
   * @param otherCopyIds the copies that were not chosen
   * @param choices those of the statement that ran the DROP
   */
  private record Rebuild(
      ByteString tableId,
      List<String> sourceNames,
      boolean reservesName,
      List<ByteString> otherCopyIds,
      StatementChoices choices) {}

  /** The DROP of {@code source}, which is an ordinary one without a {@code copy}. */
  record DeferredDrop(CatalogTable source, @Nullable TableCopy copy) {}

  private final TableStore store;
  private final PendingCopies copies;
  private final Catalog initialCatalog;
  private List<ByteString> deferredIds = new ArrayList<>();
  private List<Rebuild> unverified = new ArrayList<>();

  /** The names with which the transaction has created its own tables. */
  private Map<ByteString, String> firstNames = new HashMap<>();

  PendingRebuilds(TableStore store, PendingCopies copies) {
    this.store = store;
    this.copies = copies;
    initialCatalog = store.getCatalog();
  }

  /** Returns the copy that continues {@code source}, or defers its DROP and returns null. */
  @Nullable TableCopy chooseOrDefer(CatalogTable source) {
    List<TableCopy> candidates = copies.listCopies(source.getId());
    for (TableCopy copy : candidates) {
      if ((candidates.size() == 1 && hasSingleSource(copy))
          || getName(copy.targetId()).equals(getInitialName(source.getId()))) {
        return copy;
      }
    }
    deferredIds.add(source.getId());
    return null;
  }

  /**
   * Returns a deferred DROP that must precede {@code next}, or null. Without a {@code next}
   * statement, all must.
   */
  @Nullable DeferredDrop takeDeferredDrop(@Nullable ParsedStatement next) {
    for (ByteString sourceId : deferredIds) {
      SchemaStatement statement =
          next != null && next.kind() == ParsedStatement.Kind.SCHEMA_CHANGE
              ? SchemaStatement.parse(next.sql())
              : null;
      if (next == null
          || StatementNames.containsAny(next.sql(), listAffectedNames(sourceId, statement))) {
        deferredIds.remove(sourceId);
        List<TableCopy> candidates = copies.listCopies(sourceId);
        return new DeferredDrop(
            getTable(sourceId),
            candidates.stream()
                .filter(
                    copy ->
                        isChosen(copy)
                            || copies.hasPrimarySource(copy)
                            || getsSourceName(copy, statement))
                .max(
                    Comparator.comparing(this::isChosen)
                        .thenComparing(copy -> getsSourceName(copy, statement))
                        .thenComparing(this::hasPreviousName)
                        .thenComparing(copy -> definesObjectOf(statement, copy))
                        // While the name can still be taken, a backup is the earlier copy.
                        .thenComparingInt(
                            copy ->
                                next == null
                                    ? copy.sourceColumns().size()
                                    : candidates.indexOf(copy)))
                .orElse(null));
      }
    }
    return null;
  }

  /** Call before a statement that can change the name of {@code table}. */
  void recordName(CatalogTable table) {
    firstNames.putIfAbsent(table.getId(), Names.normalize(table.getName()));
  }

  boolean hasDeferredDrops() {
    return !deferredIds.isEmpty();
  }

  /** Returns whether the transaction has given the source of {@code copy} its present name. */
  boolean hasTemporaryName(TableCopy copy) {
    return !getName(copy.sourceId()).equals(getInitialName(copy.sourceId()));
  }

  /** Call before {@code copy} replaces its source. */
  void addRebuild(TableCopy copy, boolean dropsColumns, boolean wasDeferred) {
    ByteString tableId = copy.sourceId();
    boolean isAmbiguous = copies.listCopies(tableId).size() > 1;
    List<ByteString> otherCopyIds = new ArrayList<>();
    if (wasDeferred && !isChosen(copy)) {
      copies.listCopies(tableId).forEach(other -> otherCopyIds.add(other.targetId()));
      otherCopyIds.remove(copy.targetId());
    }
    unverified.add(
        new Rebuild(
            tableId,
            List.of(getInitialName(tableId), getName(tableId)),
            isAmbiguous
                || dropsColumns
                || store.getCatalog().wasRenamedFrom(getTable(tableId), getName(copy.targetId())),
            otherCopyIds,
            copies.getChoices()));
  }

  boolean hasOpenChoices() {
    return hasDeferredDrops()
        || unverified.stream().anyMatch(rebuild -> !rebuild.otherCopyIds().isEmpty());
  }

  /**
   * Throws {@link ReplayRequest} if a copy that was not chosen has taken the name of its source.
   */
  void checkOtherCopies() {
    for (Rebuild rebuild : unverified) {
      for (ByteString copyId : rebuild.otherCopyIds()) {
        if (store.getCatalog().findTableById(copyId) != null
            && rebuild.sourceNames().contains(getName(copyId))) {
          throw new ReplayRequest(
              List.of(rebuild.choices()),
              (choices, isApplied) -> choices.continuesSource.put(copyId, isApplied),
              createRefusal(rebuild),
              false);
        }
      }
    }
  }

  /** Accepts the rebuilds whose tables have their names again. */
  void verifyNames() {
    unverified.removeIf(
        rebuild ->
            store.getCatalog().findTableById(rebuild.tableId()) == null
                || rebuild.sourceNames().contains(getName(rebuild.tableId())));
  }

  /** Call at the end of the transaction. */
  void checkRebuilds() {
    verifyNames();
    for (Rebuild rebuild : unverified) {
      if (rebuild.reservesName() && rebuild.sourceNames().stream().anyMatch(this::isTableName)) {
        throw createRefusal(rebuild);
      }
    }
  }

  private UnsupportedSchemaException createRefusal(Rebuild rebuild) {
    return new UnsupportedSchemaException(
        String.format(
            "The rebuild of %1$s would move concurrent writes and references to %2$s. Give the name %1$s to a table that a plain INSERT ... SELECT has filled with the same key, or use RENAME TO and DROP COLUMN",
            rebuild.sourceNames().get(0), getTable(rebuild.tableId()).getDefinition().name()));
  }

  private boolean isChosen(TableCopy copy) {
    return copies.getChoices().continuesSource.getOrDefault(copy.targetId(), false);
  }

  /** Returns an action that restores the present rebuilds. */
  Runnable markState() {
    List<ByteString> initialIds = List.copyOf(deferredIds);
    List<Rebuild> initialRebuilds = List.copyOf(unverified);
    Map<ByteString, String> initialNames = new HashMap<>(firstNames);
    return () -> {
      deferredIds = new ArrayList<>(initialIds);
      unverified = new ArrayList<>(initialRebuilds);
      firstNames = new HashMap<>(initialNames);
    };
  }

  /** Returns the names by which {@code statement} would depend on the DROP of {@code sourceId}. */
  private Set<String> listAffectedNames(ByteString sourceId, @Nullable SchemaStatement statement) {
    Set<String> names =
        new HashSet<>(
            List.of(getName(sourceId), getInitialName(sourceId), "sqlite_master", "sqlite_schema"));
    for (Definition dependent : store.getCatalog().listDependents(getTable(sourceId))) {
      names.add(Names.normalize(dependent.name()));
    }
    if (statement instanceof SchemaStatement.Drop) {
      copies.listCopies(sourceId).forEach(copy -> names.add(getName(copy.targetId())));
      copies.listSourceIds(sourceId).forEach(tableId -> names.add(getName(tableId)));
    }
    return names;
  }

  private boolean definesObjectOf(@Nullable SchemaStatement statement, TableCopy copy) {
    return statement instanceof SchemaStatement.Create create
        && getName(copy.targetId()).equals(create.definition().table());
  }

  private boolean hasSingleSource(TableCopy copy) {
    return copies.listSourceIds(copy.targetId()).size() == 1 && copies.hasPrimarySource(copy);
  }

  private boolean getsSourceName(TableCopy copy, @Nullable SchemaStatement statement) {
    return statement instanceof SchemaStatement.RenameTable rename
        && Names.normalize(rename.table()).equals(getName(copy.targetId()))
        && List.of(getName(copy.sourceId()), getInitialName(copy.sourceId()))
            .contains(Names.normalize(rename.newName()));
  }

  private boolean hasPreviousName(TableCopy copy) {
    return store.getCatalog().hasPreviousName(getTable(copy.sourceId()), getName(copy.targetId()));
  }

  private boolean isTableName(String name) {
    CatalogTable table = store.getCatalog().findTable(name);
    return table != null && !table.isDropped();
  }

  private String getInitialName(ByteString tableId) {
    CatalogTable initial = initialCatalog.getReplicated().findTableById(tableId);
    return initial != null
        ? Names.normalize(initial.getName())
        : firstNames.getOrDefault(tableId, getName(tableId));
  }

  private String getName(ByteString tableId) {
    return Names.normalize(getTable(tableId).getName());
  }

  private CatalogTable getTable(ByteString tableId) {
    return requireNonNull(store.getCatalog().findTableById(tableId));
  }
}
