package app.dunhollow.db.tables.schema;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.tables.sql.ParsedStatement;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Selects one rule for each result among the runs of the named migrations. Offline devices can run
 * one name with different statements, or with different ordinals.
 */
final class EffectiveRules {

  /** What the rules of one run write: a column for an UPDATE, and otherwise rows from a source. */
  private record Subject(
      MachineId author, String name, ByteString sourceId, ByteString targetId, String columnId) {}

  private EffectiveRules() {}

  /**
   * Returns the effective rules of {@code records} in the order of their stages. Of two runs, the
   * one with more rules for a subject decides it, so that none of the other's rules remains.
   */
  static List<MigrationRecord> selectRecords(List<MigrationRecord> records) {
    List<MigrationRecord> ranked = new ArrayList<>(records);
    ranked.removeIf(record -> record.rule() == null);
    Map<Subject, Integer> ruleCounts = new HashMap<>();
    ranked.forEach(
        record ->
            listSubjects(record).forEach(subject -> ruleCounts.merge(subject, 1, Integer::sum)));
    ranked.sort(
        Comparator.comparingInt(MigrationRecord::ordinal)
            .thenComparingInt(
                record ->
                    -listSubjects(record).stream()
                        .mapToInt(subject -> ruleCounts.getOrDefault(subject, 0))
                        .sum())
            .thenComparing(MigrationRecord::author)
            .thenComparingInt(MigrationRecord::step));
    Set<Object> results = new HashSet<>();
    List<MigrationRecord> effective = new ArrayList<>();
    for (MigrationRecord record : ranked) {
      RowRule rule = requireNonNull(record.rule());
      Map<String, String> outputIds = new LinkedHashMap<>(rule.outputIds());
      if (rule.kind() == ParsedStatement.Kind.UPDATE) {
        outputIds.values().removeIf(storedId -> !results.add(List.of(rule.targetId(), storedId)));
        if (!outputIds.isEmpty()) {
          effective.add(
              new MigrationRecord(
                  record.author(),
                  record.name(),
                  record.ordinal(),
                  record.step(),
                  rule.withOutputs(outputIds)));
        }
      } else if (results.add(rule.kind() == ParsedStatement.Kind.INSERT ? rule.id() : rule)) {
        effective.add(record);
      }
    }
    effective.sort(Comparator.comparingInt(record -> requireNonNull(record.rule()).stage()));
    return effective;
  }

  private static List<Subject> listSubjects(MigrationRecord record) {
    RowRule rule = requireNonNull(record.rule());
    List<Subject> subjects = new ArrayList<>(1);
    for (String columnId :
        rule.kind() == ParsedStatement.Kind.UPDATE ? rule.outputIds().keySet() : Set.of("")) {
      subjects.add(
          new Subject(record.author(), record.name(), rule.sourceId(), rule.targetId(), columnId));
    }
    return subjects;
  }
}
