package app.dunhollow.db.tables.schema;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.tables.row.MigrationStage;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.ParsedStatement;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The named migrations of a group's schema, and their rules. Immutable. */
public final class NamedMigrations {

  static final NamedMigrations NONE = new NamedMigrations(List.of());

  private final List<MigrationRecord> records;
  private final Map<String, Integer> ordinals = new LinkedHashMap<>();
  private final Map<ByteString, List<RowRule>> rulesBySource = new HashMap<>();
  private final List<MigrationRecord> ruleRecords;
  private boolean hasDeletes;

  private NamedMigrations(List<MigrationRecord> records) {
    this.records = records;
    if (records.isEmpty()) {
      // Each open creates this instance, and a cold JVM would link the lambdas below for it.
      ruleRecords = records;
      return;
    }
    List<MigrationRecord> sorted = new ArrayList<>(new LinkedHashSet<>(records));
    sorted.sort(Comparator.comparingInt(MigrationRecord::ordinal));
    sorted.forEach(record -> ordinals.putIfAbsent(record.name(), record.ordinal()));
    ruleRecords = EffectiveRules.selectRecords(sorted);
    for (MigrationRecord record : ruleRecords) {
      RowRule rule = requireNonNull(record.rule());
      rulesBySource.computeIfAbsent(rule.sourceId(), id -> new ArrayList<>()).add(rule);
      hasDeletes |= rule.kind() == ParsedStatement.Kind.DELETE;
    }
  }

  NamedMigrations withRecords(List<MigrationRecord> added) {
    List<MigrationRecord> all = new ArrayList<>(records);
    all.addAll(added);
    return added.isEmpty() ? this : new NamedMigrations(all);
  }

  /** Returns the names in the order of their ordinals. */
  public List<String> listNames() {
    return List.copyOf(ordinals.keySet());
  }

  /** Returns 0 if the migration {@code name} has not run. */
  public int findOrdinal(String name) {
    return ordinals.getOrDefault(name, 0);
  }

  public int getHighestOrdinal() {
    return ordinals.isEmpty() ? 0 : Collections.max(ordinals.values());
  }

  public boolean hasRules() {
    return !rulesBySource.isEmpty();
  }

  public Set<ByteString> getSourceIds() {
    return rulesBySource.keySet();
  }

  /** Returns the rules that read the table {@code sourceId}, in the order of their stages. */
  public List<RowRule> getRules(ByteString sourceId) {
    return rulesBySource.getOrDefault(sourceId, List.of());
  }

  public boolean hasDeletes() {
    return hasDeletes;
  }

  /** Returns the UPDATE that computes the column {@code storedId} from counters, or null. */
  public @Nullable RowRule findCounterRule(ByteString tableId, String storedId) {
    for (RowRule rule : getRules(tableId)) {
      if (rule.kind() == ParsedStatement.Kind.UPDATE
          && rule.outputIds().containsValue(storedId)
          && !rule.listCounterInputs().isEmpty()) {
        return rule;
      }
    }
    return null;
  }

  /** Returns the stored ids of all counters from which migrations compute {@code storedId}. */
  public Set<String> listCounterSources(ByteString tableId, String storedId) {
    Set<String> storedIds = new LinkedHashSet<>(List.of(storedId));
    List<RowRule> rules = new ArrayList<>(getRules(tableId));
    Collections.reverse(rules);
    for (RowRule rule : rules) {
      if (rule.kind() == ParsedStatement.Kind.UPDATE
          && !Collections.disjoint(storedIds, rule.outputIds().values())) {
        storedIds.addAll(rule.listCounterInputs());
      }
    }
    storedIds.remove(storedId);
    return storedIds;
  }

  /** Returns whether a migration after {@code ordinal} computes the column {@code storedId}. */
  boolean isComputedAfter(int ordinal, ByteString tableId, String storedId) {
    return getRules(tableId).stream()
        .anyMatch(
            rule ->
                rule.kind() == ParsedStatement.Kind.UPDATE
                    && rule.stage() > MigrationStage.forApp(ordinal)
                    && rule.outputIds().containsValue(storedId));
  }

  /**
   * Returns the highest ordinal that an app knows. It has called the migrations up to {@code
   * calledOrdinal}, and also knows one that has filled a new name of {@code override}.
   */
  int findKnownOrdinal(int calledOrdinal, SchemaOverride override, Catalog replicated) {
    if (override.definitions().isEmpty()) {
      return getHighestOrdinal();
    }
    int ordinal = calledOrdinal;
    for (MigrationRecord record : ruleRecords) {
      if (record.ordinal() > ordinal
          && declaresNewName(override, replicated, requireNonNull(record.rule()))) {
        ordinal = record.ordinal();
      }
    }
    return ordinal;
  }

  private static boolean declaresNewName(
      SchemaOverride override, Catalog replicated, RowRule rule) {
    CatalogTable table = replicated.findTableById(rule.targetId());
    if (table == null
        || !(override.definitions().get(Names.normalize(table.getName()))
            instanceof Definition.Table declared)) {
      return false;
    }
    if (rule.kind() == ParsedStatement.Kind.INSERT) {
      return rule.fillsNewTable();
    }
    return rule.outputIds().entrySet().stream()
        .anyMatch(
            output -> {
              Column column = table.findStoredColumn(output.getValue());
              return column != null
                  && !rule.replacesColumn(output.getKey())
                  && declared.findColumn(column.id()) != null
                  && table.getColumnHistory().formerColumns().stream()
                      .noneMatch(
                          former ->
                              former.column().id().equals(column.id())
                                  && !former.storedId().equals(output.getValue()));
            });
  }
}
