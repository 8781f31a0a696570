package app.dunhollow.db.tables.capture;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Definition;
import app.dunhollow.db.tables.schema.SchemaStatement;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.sql.StatementNames;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The new tables that a transaction has filled from local ones. One that takes the name of its
 * source is a rebuild of that, and must become local, although its CREATE lacks the word.
 */
final class LocalCopies {

  /**
   * A new table.
   *
   * @param sourceNames all names that its local sources have had in the transaction
   * @param canDiscard false if the payload already has one of its rows
   */
  private record Copy(Set<String> sourceNames, boolean canDiscard) {}

  private final TableStore store;
  private Map<ByteString, Copy> copies = new LinkedHashMap<>();

  /** The earlier names of the renamed local tables, by their present names. */
  private Map<String, Set<String>> formerNames = new HashMap<>();

  LocalCopies(TableStore store) {
    this.store = store;
  }

  void recordRename(SchemaStatement.RenameTable rename) {
    formerNames.put(
        Names.normalize(rename.newName()), listAllNames(Names.normalize(rename.table())));
  }

  /**
   * Returns the names of the local tables that {@code statement} reads, also through a copy or a
   * view.
   */
  Set<String> listLocalSources(ParsedStatement statement) {
    Catalog catalog = store.getCatalog();
    Set<String> sourceNames = new HashSet<>();
    if (copies.isEmpty() && catalog.getLocalSchema().definitions().isEmpty()) {
      return sourceNames;
    }
    for (String name : listReachableNames(statement.sql())) {
      CatalogTable table = catalog.findTable(name);
      if (table != null && table.isLocal()) {
        sourceNames.addAll(listAllNames(name));
      } else if (table != null && copies.containsKey(table.getId())) {
        sourceNames.addAll(requireNonNull(copies.get(table.getId())).sourceNames());
      }
    }
    return sourceNames;
  }

  /**
   * Returns the local table that has taken a former name of the local table {@code name}, or null.
   */
  @Nullable String findReplacementName(String name) {
    Catalog catalog = store.getCatalog();
    return formerNames.getOrDefault(Names.normalize(name), Set.of()).stream()
        .filter(former -> !former.equals(Names.normalize(name)))
        .filter(former -> catalog.isLocal(former) && catalog.findTable(former) != null)
        .sorted()
        .findFirst()
        .orElse(null);
  }

  void addCopy(ByteString tableId, Set<String> sourceNames, boolean canDiscard) {
    copies.put(tableId, new Copy(sourceNames, canDiscard));
  }

  void removeCopy(ByteString tableId) {
    copies.remove(tableId);
  }

  /** Returns whether {@code tableId} is a copy of which the payload has no row. */
  boolean canDiscard(ByteString tableId) {
    Copy copy = copies.get(tableId);
    return copy != null && copy.canDiscard();
  }

  /** Returns a copy that has taken the name of a local source, or null. */
  @Nullable CatalogTable findReplacement() {
    for (Map.Entry<ByteString, Copy> entry : copies.entrySet()) {
      CatalogTable table = requireNonNull(store.getCatalog().findTableById(entry.getKey()));
      if (entry.getValue().sourceNames().contains(Names.normalize(table.getName()))) {
        return table;
      }
    }
    return null;
  }

  /** Returns an action that restores the present copies. */
  Runnable markState() {
    Map<ByteString, Copy> initialCopies = new LinkedHashMap<>(copies);
    Map<String, Set<String>> initialNames = new HashMap<>(formerNames);
    return () -> {
      copies = new LinkedHashMap<>(initialCopies);
      formerNames = new HashMap<>(initialNames);
    };
  }

  private Set<String> listReachableNames(String sql) {
    Set<String> names = StatementNames.listNames(sql);
    for (Deque<String> pending = new ArrayDeque<>(names); !pending.isEmpty(); ) {
      if (store.getCatalog().findDefinition(pending.pop()) instanceof Definition.View view) {
        StatementNames.listNames(view.body()).stream().filter(names::add).forEach(pending::push);
      }
    }
    return names;
  }

  private Set<String> listAllNames(String name) {
    Set<String> names = new HashSet<>(formerNames.getOrDefault(name, Set.of()));
    names.add(name);
    return names;
  }
}
