package app.dunhollow.db.tables.schema;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.guard.SqlGuard;
import app.dunhollow.db.tables.row.BinaryReader;
import app.dunhollow.db.tables.row.BinaryWriter;
import app.dunhollow.db.tables.row.MalformedDataException;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.sql.Names;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;

/**
 * One replicated fact about the schema. The catalog is a pure function of the set of them.
 *
 * @param definition for a table, its primary key and any of its columns, which merge by union
 * @param generation how many times a table of this name had been dropped or renamed; for another
 *     object, how many changes of its name precede this one in its revision
 * @param revision how many migrations precede this change in its author's schema, itself included
 * @param tableId the existing table that changes; empty if {@code definition} gives its genesis
 * @param storedIds with a {@code tableId}: the stored id of each column of {@code definition}
 */
public record SchemaChange(
    Version version,
    Definition definition,
    int generation,
    Action action,
    int revision,
    ByteString tableId,
    List<String> storedIds) {
  /** At this revision, which only a modified peer reaches, versions alone order the changes. */
  public static final int MAX_REVISION = Integer.MAX_VALUE - 1;

  /** Ordinals are part of the formats. */
  public enum Action {
    DEFINE,
    DROP,
    /** The definition has the new name. The only stored id is the table's former name. */
    RENAME_TABLE,
    /** The definition's only column has the new name. */
    RENAME_COLUMN,
    DROP_COLUMN,
    /** Replaces the definition and drops the indexes. Further stored ids are dropped columns. */
    REBUILD;

    public boolean isMigration() {
      return this != DEFINE && this != DROP;
    }
  }

  private static final List<Action> ACTIONS = List.of(Action.values());

  /** Is added to the code of an action that a revision, a table id and stored ids follow. */
  private static final int REVISED_ACTION_OFFSET = 2;

  /** Creates a change in a group without migrations. */
  public SchemaChange(Version version, Definition definition, int generation, Action action) {
    this(version, definition, generation, action, 0, ByteString.EMPTY, List.of());
  }

  public static SchemaChange readFrom(BinaryReader reader, MachineId author) {
    Version version = reader.readVersion(author);
    int generation = reader.readIndex(Integer.MAX_VALUE);
    int code = reader.readIndex(REVISED_ACTION_OFFSET + ACTIONS.size());
    Definition definition = parseDefinition(reader.readText());
    if (code < REVISED_ACTION_OFFSET) {
      return new SchemaChange(version, definition, generation, ACTIONS.get(code));
    }
    int revision = reader.readIndex(MAX_REVISION + 1);
    ByteString tableId = reader.copyBytes();
    List<String> storedIds = new ArrayList<>();
    for (int count = reader.readIndex(Limits.MAX_MERGED_COLUMNS); count > 0; count--) {
      storedIds.add(reader.readText());
    }
    SchemaChange change =
        new SchemaChange(
            version,
            definition,
            generation,
            ACTIONS.get(code - REVISED_ACTION_OFFSET),
            revision,
            tableId,
            storedIds);
    MalformedDataException.checkData(
        revision > 0 && change.hasValidIds(), "invalid revision, table id or stored id");
    return change;
  }

  private boolean hasValidIds() {
    if (tableId.isEmpty()) {
      return storedIds.isEmpty() && !action.isMigration();
    }
    return tableId.size() == CatalogTable.ID_LENGTH
        && definition instanceof Definition.Table table
        && storedIds.size() >= table.columns().size()
        && new HashSet<>(storedIds).size() == storedIds.size()
        && storedIds.stream()
            .allMatch(
                id ->
                    id.length() <= Limits.MAX_NAME_CHARACTERS
                        && !id.startsWith(Names.INTERNAL_PREFIX));
  }

  private static Definition parseDefinition(String sql) {
    try {
      Definition definition = omitDeepChecks(SchemaStatement.parseDefinition(sql));
      String normalizedSql = definition.toSql();
      // The normalized text is what is stored and sent in snapshots, so it must be valid too.
      return normalizedSql.equals(sql)
          ? definition
          : SchemaStatement.parseDefinition(normalizedSql);
    } catch (DunDbException e) {
      throw new MalformedDataException("invalid definition (" + e.getCode() + ")");
    }
  }

  /** Release 0.1.0 accepted CHECKs that are too deep to compile safely. Their tables stay valid. */
  private static Definition omitDeepChecks(Definition definition) {
    if (!(definition instanceof Definition.Table table)) {
      return definition;
    }
    Definition.Table safe = table;
    for (Column column : table.columns()) {
      if (!column.checks().isEmpty() && SqlGuard.isTooDeep(column.toSql())) {
        safe = safe.withColumn(column.withoutChecks());
      }
    }
    return safe;
  }

  /**
   * Returns whether one of {@code changes} has an {@link Definition#isExtended extended}
   * definition.
   */
  public static boolean hasExtendedDefinition(List<SchemaChange> changes) {
    return changes.stream().anyMatch(change -> change.definition().isExtended());
  }

  /** Returns whether one of {@code changes} needs payload format 5 and snapshot version 3. */
  public static boolean hasRevision(List<SchemaChange> changes) {
    return changes.stream().anyMatch(change -> change.revision() > 0);
  }

  public boolean dropped() {
    return action == Action.DROP;
  }

  /** Returns the id of the table that this change defines or changes. */
  public ByteString resolveTableId(GroupId groupId) {
    return tableId.isEmpty() && definition instanceof Definition.Table table
        ? CatalogTable.deriveGenesis(groupId, table, generation)
        : tableId;
  }

  /** Returns {@link #storedIds}, or without a table id the ids of the defined columns. */
  List<String> listStoredIds() {
    List<String> ids = new ArrayList<>(storedIds);
    if (tableId.isEmpty() && definition instanceof Definition.Table table) {
      table.columns().forEach(column -> ids.add(column.id()));
    }
    return ids;
  }

  /** Returns a value that is equal for all devices that run the same migration. */
  public SchemaChange withoutVersion() {
    return new SchemaChange(
        Version.ZERO, definition, generation, action, revision, tableId, storedIds);
  }

  /** Returns the hash by which a control record authorizes this change, if it is a drop. */
  public ByteString computeDropId() {
    return Hashes.computeHash("dundb/drop/1", version.author().bytes(), toByteString());
  }

  public ByteString toByteString() {
    BinaryWriter writer = new BinaryWriter();
    writeTo(writer);
    return writer.toByteString();
  }

  /** Writes this change without its author. */
  public void writeTo(BinaryWriter writer) {
    String sql = definition.toSql();
    Limits.checkLimit(
        "Normalized definition length in characters",
        sql.length(),
        Limits.MAX_DEFINITION_CHARACTERS);
    writer.writeVersion(version);
    writer.writeNumber(generation);
    writer.writeNumber(ACTIONS.indexOf(action) + (revision > 0 ? REVISED_ACTION_OFFSET : 0));
    writer.writeText(sql);
    if (revision > 0) {
      writer.writeNumber(revision);
      writer.writeBytes(tableId);
      writer.writeNumber(storedIds.size());
      storedIds.forEach(writer::writeText);
    }
  }
}
