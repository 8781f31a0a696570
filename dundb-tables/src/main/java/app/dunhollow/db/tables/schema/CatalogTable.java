package app.dunhollow.db.tables.schema;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.tables.row.BinaryWriter;
import app.dunhollow.db.tables.sql.Names;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One table history as the catalog resolves it, and its layout in SQLite. */
public final class CatalogTable {
  public static final int ID_LENGTH = 16;

  private final ByteString id;
  private final String name;
  private final Definition.Table definition;
  private final int generation;
  private final boolean dropped;
  private final List<Column> keyColumns;
  private final List<Column> valueColumns;

  CatalogTable(
      ByteString id, String name, Definition.Table definition, int generation, boolean dropped) {
    this.id = id;
    this.name = name;
    this.definition = definition;
    this.generation = generation;
    this.dropped = dropped;
    keyColumns = definition.listKeyColumns();
    valueColumns = new ArrayList<>(definition.columns());
    valueColumns.removeIf(column -> definition.keyIds().contains(column.id()));
  }

  /**
   * Returns the genesis of a table's history. It contains no author, time or other column, so
   * devices that create the table concurrently start the same history.
   */
  public static ByteString deriveGenesis(GroupId groupId, Definition.Table table, int generation) {
    BinaryWriter identity = new BinaryWriter();
    identity.writeText(Names.normalize(table.name()));
    identity.writeNumber(generation);
    for (Column column : table.listKeyColumns()) {
      identity.writeText(column.id());
      identity.writeText(column.affinity().name());
    }
    return Hashes.computeHash("dundb/table/1", groupId.bytes(), identity.toByteString())
        .substring(0, ID_LENGTH);
  }

  /** Returns the genesis. */
  public ByteString getId() {
    return id;
  }

  /** Returns the name in SQLite: suffixed after a name collision, internal while hidden. */
  public String getName() {
    return name;
  }

  public Definition.Table getDefinition() {
    return definition;
  }

  public int getGeneration() {
    return generation;
  }

  public boolean isDropped() {
    return dropped;
  }

  /** Returns whether the table was dropped and has no concurrently written rows. */
  public boolean isHidden() {
    return name.startsWith(Names.INTERNAL_PREFIX);
  }

  public List<Column> getKeyColumns() {
    return keyColumns;
  }

  public List<Column> getValueColumns() {
    return valueColumns;
  }

  public boolean acceptsKey(List<? extends @Nullable Object> key) {
    boolean accepted = key.size() == keyColumns.size();
    for (int index = 0; accepted && index < key.size(); index++) {
      accepted = keyColumns.get(index).affinity().acceptsKey(key.get(index));
    }
    return accepted;
  }

  /**
   * Returns whether SQLite stores the rows in arrival order, beside an index of their keys. A
   * single integer key orders the table itself; as a rowid, SQLite would assign it in sequence.
   */
  public boolean hasRowid() {
    return keyColumns.size() > 1 || keyColumns.get(0).affinity() != Affinity.INTEGER;
  }

  /** Returns the quoted name of the integer column that identifies a row on this device. */
  public String getRowNumberColumn() {
    return hasRowid() ? "_rowid_" : Names.quote(keyColumns.get(0).id());
  }

  public CatalogTable withName(String newName) {
    return new CatalogTable(id, newName, definition, generation, dropped);
  }

  public String toStorageSql() {
    return "CREATE TABLE "
        + Names.quote(name)
        + " ("
        + Names.joinSql(definition.columns(), ", ", Column::toStorageSql)
        + ", PRIMARY KEY ("
        + Names.quoteAll(definition.keyIds())
        + (hasRowid() ? "))" : ")) WITHOUT ROWID");
  }
}
