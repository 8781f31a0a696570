package app.dunhollow.db.tables.schema;

import app.dunhollow.db.tables.row.BinaryReader;
import app.dunhollow.db.tables.row.BinaryWriter;
import app.dunhollow.db.tables.sql.Names;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * The schema that this device's app version has declared. It takes precedence over the replicated
 * definitions on this device only, and never affects a row's state. See journal/schema-override.md.
 *
 * @param definitions by lower-case name
 * @param hasInitialLayout whether it was stored without {@link #LAYOUT_MARKER}. The file's tables
 *     then have the names and the column order of that time, until another override migrates them.
 */
public record SchemaOverride(Map<String, Definition> definitions, boolean hasInitialLayout) {

  private static final String LAYOUT_MARKER = "/*2*/";
  public static final SchemaOverride NONE = new SchemaOverride(Map.of());

  public SchemaOverride(Map<String, Definition> definitions) {
    this(definitions, false);
  }

  public static SchemaOverride fromDefinitions(List<Definition> definitions) {
    Map<String, Definition> byName = new LinkedHashMap<>();
    definitions.forEach(definition -> byName.put(Names.normalize(definition.name()), definition));
    return new SchemaOverride(byName);
  }

  /** Reverses {@link #toByteString}. */
  public static SchemaOverride parse(ByteString bytes) {
    List<Definition> definitions = new ArrayList<>();
    boolean lacksMarker = false;
    for (BinaryReader reader = new BinaryReader(bytes); reader.hasRemaining(); ) {
      String sql = reader.readText();
      lacksMarker = !sql.startsWith(LAYOUT_MARKER);
      definitions.add(SchemaStatement.parseMergedDefinition(sql));
    }
    return new SchemaOverride(fromDefinitions(definitions).definitions, lacksMarker);
  }

  public ByteString toByteString() {
    BinaryWriter writer = new BinaryWriter();
    String prefix = hasInitialLayout ? "" : LAYOUT_MARKER;
    definitions.values().forEach(definition -> writer.writeText(prefix + definition.toSql()));
    return writer.toByteString();
  }

  /** Returns this override after the app has created {@code definition} by a DDL statement. */
  public SchemaOverride withDefinition(Definition definition) {
    return definitions.isEmpty() ? this : withObject(definition);
  }

  /** Adds {@code definition}, or replaces the object of its name. */
  public SchemaOverride withObject(Definition definition) {
    Map<String, Definition> changed = new LinkedHashMap<>(definitions);
    changed.put(Names.normalize(definition.name()), definition);
    return new SchemaOverride(changed);
  }

  /** Returns this override after ADD COLUMN, whose change has the definition {@code addition}. */
  public SchemaOverride withColumns(Definition.Table addition) {
    return withChangedTable(addition.name(), table -> table.mergeWith(addition));
  }

  /** Applies {@code change} to the table {@code tableName}, if this override declares it. */
  public SchemaOverride withChangedTable(String tableName, UnaryOperator<Definition.Table> change) {
    Map<String, Definition> changed = new LinkedHashMap<>(definitions);
    changed.computeIfPresent(
        Names.normalize(tableName),
        (name, declared) ->
            declared instanceof Definition.Table table ? change.apply(table) : declared);
    changed
        .values()
        .removeIf(
            declared -> declared instanceof Definition.Table table && table.columns().isEmpty());
    return new SchemaOverride(changed);
  }

  public SchemaOverride withRenaming(Renaming renaming) {
    List<Definition> renamed =
        new ArrayList<>(
            withChangedTable(renaming.table(), renaming::renameTable).definitions.values());
    renamed.replaceAll(renaming::renameReferences);
    return fromDefinitions(renamed);
  }

  /** Removes the object {@code name}, and the objects that belong to it. */
  public SchemaOverride withoutObject(String name) {
    Map<String, Definition> changed = new LinkedHashMap<>(definitions);
    changed.remove(Names.normalize(name));
    changed.values().removeIf(definition -> Names.normalize(name).equals(definition.table()));
    return new SchemaOverride(changed);
  }
}
