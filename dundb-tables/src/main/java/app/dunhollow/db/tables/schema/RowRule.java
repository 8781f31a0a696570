package app.dunhollow.db.tables.schema;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.row.BinaryReader;
import app.dunhollow.db.tables.row.BinaryWriter;
import app.dunhollow.db.tables.row.MalformedDataException;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.sql.StatementNames;
import app.dunhollow.db.tables.sql.TokenStream;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * One data statement of a named migration: a function of one row of its source table. It keeps the
 * names that the statement used, so later renames do not concern it.
 *
 * @param id equal for all runs of the statement, also if an app version has edited or moved it
 * @param sql an UPDATE or DELETE of {@code source}, or for an INSERT, its query
 * @param source the key, the inputs and the assigned columns of the source table
 * @param inputIds by column id of {@code source}, the stored id from which the statement reads it
 * @param target the columns that the statement writes; for an INSERT, also the omitted key columns
 * @param outputIds by column id of {@code target}, in the statement's order, the stored id to write
 * @param isDistinct whether several source rows can give the same row of an INSERT
 * @param ignoresConflicts whether an INSERT skips a row whose UNIQUE value its target already has
 * @param fillsNewTable whether no table had the name of the target of an INSERT before the
 *     migration
 */
public record RowRule(
    ByteString id,
    int stage,
    ParsedStatement.Kind kind,
    String sql,
    ByteString sourceId,
    Definition.Table source,
    Map<String, String> inputIds,
    ByteString targetId,
    Definition.Table target,
    Map<String, String> outputIds,
    boolean isDistinct,
    boolean ignoresConflicts,
    boolean fillsNewTable) {

  private static final String MARK_PREFIX = Names.INTERNAL_PREFIX + "m";
  private static final List<ParsedStatement.Kind> KINDS =
      List.of(
          ParsedStatement.Kind.UPDATE, ParsedStatement.Kind.INSERT, ParsedStatement.Kind.DELETE);

  /**
   * Returns the {@link #id} of an INSERT or DELETE of the migration {@code name}, which follows
   * {@code index} others with the same tables.
   */
  public static ByteString createId(
      String name, ByteString sourceId, ByteString targetId, int index) {
    return Hashes.computeHash(
            "dundb/migration-rule/1",
            ByteString.copyFromUtf8(name),
            sourceId,
            targetId,
            ByteString.copyFromUtf8(Integer.toString(index)))
        .substring(0, Long.BYTES);
  }

  /** Returns the {@link #id} of the UPDATE that writes the columns {@code storedIds}. */
  public static ByteString createUpdateId(Collection<String> storedIds) {
    return Hashes.computeHash(
            "dundb/migration-update/1",
            ByteString.copyFromUtf8(Names.quoteAll(new TreeSet<>(storedIds))))
        .substring(0, Long.BYTES);
  }

  /** Returns the reserved column whose cell says from which inputs a row's results derive. */
  public String createMarkColumnId() {
    return MARK_PREFIX + Integer.toHexString(id.asReadOnlyByteBuffer().getInt());
  }

  /** Returns this rule with another statement over the same columns. */
  public RowRule withSql(String newSql) {
    return new RowRule(
        id,
        stage,
        kind,
        newSql,
        sourceId,
        source,
        inputIds,
        targetId,
        target,
        outputIds,
        isDistinct,
        ignoresConflicts,
        fillsNewTable);
  }

  /** Returns this UPDATE with only the outputs {@code keptIds}. */
  RowRule withOutputs(Map<String, String> keptIds) {
    return new RowRule(
        createUpdateId(keptIds.values()),
        stage,
        kind,
        sql,
        sourceId,
        source,
        inputIds,
        targetId,
        target,
        keptIds,
        isDistinct,
        ignoresConflicts,
        fillsNewTable);
  }

  /**
   * Returns the stored ids of the inputs that this UPDATE can read for the output {@code storedId}.
   */
  public Set<String> listInputsOf(String storedId) {
    TokenStream tokens = new TokenStream(sql);
    tokens.skipUntil("SET");
    StringBuilder text = new StringBuilder(sql.substring(0, tokens.peek().start()));
    while (tokens.accept("SET") || tokens.accept(",")) {
      List<String> names =
          tokens.startsWith("(")
              ? tokens.readNameList()
              : List.of(Names.normalize(tokens.readName()));
      int startIndex = tokens.getIndex();
      tokens.skipUntil(",", "FROM", "WHERE");
      if (names.stream().anyMatch(name -> storedId.equals(outputIds.get(name)))) {
        text.append(' ').append(Names.quoteAll(names)).append(tokens.getTextFrom(startIndex));
      }
    }
    text.append(' ').append(tokens.readRemainingText());
    return listInputsIn(text.toString());
  }

  /** Returns the stored ids of the inputs that {@code fragment}, a part of the statement, names. */
  public Set<String> listInputsIn(String fragment) {
    Map<String, String> storedIds = new HashMap<>(inputIds);
    storedIds
        .keySet()
        .retainAll(GeneratedColumn.addInputs(source, StatementNames.listNames(fragment)));
    return new HashSet<>(storedIds.values());
  }

  /** Returns the stored ids of the inputs that are counters. */
  public List<String> listCounterInputs() {
    List<String> storedIds = new ArrayList<>(0);
    inputIds.forEach(
        (columnId, storedId) -> {
          if (requireNonNull(source.findColumn(columnId)).isCounter()) {
            storedIds.add(storedId);
          }
        });
    return storedIds;
  }

  /** Returns whether the statement converts {@code columnId} in place. */
  public boolean replacesColumn(String columnId) {
    return kind == ParsedStatement.Kind.UPDATE
        && inputIds.containsKey(columnId)
        && outputIds.containsKey(columnId);
  }

  void writeTo(BinaryWriter writer) {
    writer.writeBytes(id);
    writer.writeNumber(KINDS.indexOf(kind));
    writer.writeText(sql);
    writeTable(writer, sourceId, source, inputIds);
    writeTable(writer, targetId, target, outputIds);
    writer.writeNumber(isDistinct ? 1 : 0);
    writer.writeNumber(ignoresConflicts ? 1 : 0);
    writer.writeNumber(fillsNewTable ? 1 : 0);
  }

  static RowRule readFrom(BinaryReader reader, int stage) {
    RowRule rule =
        new RowRule(
            reader.copyBytes(),
            stage,
            KINDS.get(reader.readIndex(KINDS.size())),
            reader.readText(),
            reader.copyBytes(),
            readDefinition(reader),
            readIds(reader),
            reader.copyBytes(),
            readDefinition(reader),
            readIds(reader),
            reader.readIndex(2) == 1,
            reader.readIndex(2) == 1,
            reader.readIndex(2) == 1);
    MalformedDataException.checkData(rule.isConsistent(), "inconsistent migration rule");
    return rule;
  }

  private boolean isConsistent() {
    return id.size() == Long.BYTES
        && sourceId.size() == CatalogTable.ID_LENGTH
        && targetId.size() == CatalogTable.ID_LENGTH
        && sourceId.equals(targetId) != (kind == ParsedStatement.Kind.INSERT)
        && (kind == ParsedStatement.Kind.INSERT
            || Collections.disjoint(inputIds.values(), outputIds.values()))
        && inputIds.keySet().stream().allMatch(columnId -> source.findColumn(columnId) != null)
        && outputIds.keySet().stream().allMatch(columnId -> target.findColumn(columnId) != null)
        && Stream.concat(inputIds.values().stream(), outputIds.values().stream())
            .noneMatch(
                storedId ->
                    storedId.startsWith(Names.INTERNAL_PREFIX)
                        || storedId.length() > Limits.MAX_NAME_CHARACTERS);
  }

  private static void writeTable(
      BinaryWriter writer,
      ByteString tableId,
      Definition.Table table,
      Map<String, String> storedIds) {
    writer.writeBytes(tableId);
    writer.writeText(table.toSql());
    writer.writeNumber(storedIds.size());
    storedIds.forEach(
        (columnId, storedId) -> {
          writer.writeText(columnId);
          writer.writeText(storedId);
        });
  }

  private static Definition.Table readDefinition(BinaryReader reader) {
    if (SchemaStatement.parseDefinition(reader.readText()) instanceof Definition.Table table) {
      return table;
    }
    throw new MalformedDataException("a migration rule names no table");
  }

  private static Map<String, String> readIds(BinaryReader reader) {
    Map<String, String> storedIds = new LinkedHashMap<>();
    for (int count = reader.readIndex(Limits.MAX_COLUMNS + 1); count > 0; count--) {
      storedIds.put(reader.readText(), reader.readText());
    }
    return storedIds;
  }
}
