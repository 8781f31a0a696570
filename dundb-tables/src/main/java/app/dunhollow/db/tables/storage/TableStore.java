package app.dunhollow.db.tables.storage;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.tables.row.BinaryReader;
import app.dunhollow.db.tables.row.DropMarks;
import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.LocalReferences;
import app.dunhollow.db.tables.schema.SchemaChange;
import app.dunhollow.db.tables.schema.SchemaOverride;
import app.dunhollow.db.tables.sql.Names;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The catalog and the rows as one connection sees them, with the caches that a rollback voids. */
public final class TableStore {
  public static final String OVERRIDE_PROPERTY = "schema override";

  public static final String LOCAL_SCHEMA_PROPERTY = "local schema";
  public static final String DEPENDENCIES_PREFIX = "dependencies:";
  public static final String LOCAL_REVISION_PROPERTY = "local schema revision";
  public static final String CALLED_ORDINAL_PROPERTY = "called migration";
  public static final String BACKLOG_PREFIX = "migration backlog:";
  private static final String MOVED_OBJECTS_PROPERTY = "moved local objects";
  private static final String VOID_DROPS_PROPERTY = "void drops";

  private final GroupId groupId;
  private final SqlConnection connection;
  private long overwriteCount;
  private final ChecksumTotals checksums = new ChecksumTotals();
  private final ManifestStore manifests = new ManifestStore(this);
  private final Map<ByteString, TableRows> rowsByTable = new HashMap<>();

  /** The tables whose capture triggers exist. */
  private final Set<ByteString> triggeredTables = new HashSet<>();

  /** The hidden tables that were empty, and that {@link #getRows} has not returned since. */
  private final Set<ByteString> emptyTableIds = new HashSet<>();

  private boolean checksIgnored;
  private boolean hasDeclaredSchema;
  private boolean hasRefusedMigration;
  private IdDictionary ids;
  private volatile Catalog catalog;
  private Set<ByteString> voidDropIds = Set.of();

  /** Replaces {@link #voidDropIds} at the next {@link #activateDrops}. */
  private Set<ByteString> nextVoidDropIds = Set.of();

  /** The drops that the stored rows reflect, by table id. In a commit they are the catalog's. */
  private Map<ByteString, DropMarks> activeDrops;

  public TableStore(GroupId groupId, SqlConnection connection) {
    this.groupId = groupId;
    this.connection = connection;
    load();
  }

  public GroupId getGroupId() {
    return groupId;
  }

  public SqlConnection getConnection() {
    return connection;
  }

  /** Returns the sums that this store's writes change. A writer must load them after a rollback. */
  public ChecksumTotals getChecksums() {
    return checksums;
  }

  public ManifestStore getManifests() {
    return manifests;
  }

  public Catalog getCatalog() {
    return catalog;
  }

  /** Returns the rows of the history {@code tableId}, whether or not the catalog has it. */
  public TableRows getRows(ByteString tableId) {
    emptyTableIds.remove(tableId);
    return rowsByTable.computeIfAbsent(
        tableId,
        id ->
            new TableRows(
                connection,
                ids,
                checksums,
                id,
                catalog.findTableById(id),
                activeDrops.getOrDefault(id, DropMarks.NONE)));
  }

  /** Call once after opening the file for writing. See {@link SchemaMigrator#upgradeObjects}. */
  public void upgradeObjects() {
    new SchemaMigrator(connection, ids, checksums).upgradeObjects(catalog);
  }

  /** Throws if a VACUUM has renumbered the hidden keys of a table from 1. */
  public void verifyHiddenKeys() {
    for (CatalogTable table : catalog.getVisibleTables()) {
      if (table.getDefinition().hasHiddenKey()
          && !table.isLocal()
          && connection.queryValue(
                  String.format(
                      "SELECT 1 WHERE (SELECT min(_rowid_) FROM %1$s) IS NOT (SELECT min(row_number) %2$s) OR (SELECT max(_rowid_) FROM %1$s) IS NOT (SELECT max(row_number) %2$s)",
                      Names.quote(table.getName()), "FROM _dundb_visible WHERE table_number = ?1"),
                  ids.findNumber(table.getId()))
              != null) {
        throw connection.reportDamage("The hidden keys of a table were renumbered", null);
      }
    }
  }

  /** Returns every history that may have row states. */
  public List<ByteString> listTableIds() {
    List<ByteString> tableIds = new ArrayList<>();
    for (int number = 0; number < ids.getSize(); number++) {
      if (ids.getId(number).size() == CatalogTable.ID_LENGTH) {
        tableIds.add(ids.getId(number));
      }
    }
    return tableIds;
  }

  /**
   * Returns whether the property {@code name} describes the tables, and so is rebuilt with them.
   */
  public static boolean isDerivedProperty(String name) {
    return name.equals("name")
        || name.equals(VOID_DROPS_PROPERTY)
        || name.equals(SchemaRecovery.LOCAL_ROOTS_PROPERTY)
        || name.startsWith("snapshot:")
        || name.startsWith(BACKLOG_PREFIX)
        || name.startsWith(DEPENDENCIES_PREFIX);
  }

  /** Returns a value that this device stores under {@code name}, or null. */
  public @Nullable Object readProperty(String name) {
    return connection.queryValue("SELECT value FROM _dundb_properties WHERE name = ?", name);
  }

  public void writeProperty(String name, Object value) {
    connection.getWriteTracker().addProperties(name, name);
    connection.execute("REPLACE INTO _dundb_properties VALUES (?, ?)", name, value);
  }

  public void deleteProperty(String name) {
    connection.getWriteTracker().addProperties(name, name);
    connection.execute("DELETE FROM _dundb_properties WHERE name = ?", name);
  }

  public @Nullable String readGroupName() {
    return (String) readProperty("name");
  }

  /**
   * Removes the triggers and CHECK constraints from the statements of a large merge. They have no
   * effect there, but their function calls make SQLite copy each page before a statement changes
   * it.
   */
  public void prepareForLargeMerge() {
    connection.prepareForLargeTransaction();
    if (!triggeredTables.isEmpty()) {
      dropTriggers();
    }
    setChecksIgnored(true);
  }

  /** Ends {@link #prepareForLargeMerge}. The triggers return on demand. */
  public void prepareForLocalWrites() {
    setChecksIgnored(false);
  }

  public boolean hasTriggers(CatalogTable table) {
    return triggeredTables.contains(table.getId());
  }

  /** Returns true if the caller must now create the capture triggers of {@code table}. */
  public boolean markTriggered(CatalogTable table) {
    return triggeredTables.add(table.getId());
  }

  /** Throws {@link InvalidSqlException} unless SQLite accepts the table of {@code change}. */
  public void checkChange(SchemaChange change) {
    DefinitionProbe.checkChange(connection, change);
  }

  /** Records that a change has met a stored row, and may have deleted or overwritten a value. */
  public void recordOverwrite() {
    overwriteCount++;
  }

  public long getOverwriteCount() {
    return overwriteCount;
  }

  /** Merges {@code changes}, which have passed {@link #checkChange}, and migrates the tables. */
  public void mergeSchema(Collection<SchemaChange> changes) {
    if (changes.isEmpty()) {
      return;
    }
    Set<SchemaChange> merged = new LinkedHashSet<>(catalog.getChanges());
    for (SchemaChange change : changes) {
      if (merged.add(change)) {
        ByteString encoded = change.toByteString();
        connection.execute(
            "INSERT OR IGNORE INTO _dundb_schema VALUES (?, ?)",
            change.version().author().bytes(),
            encoded);
        if (Objects.equals(connection.queryValue("SELECT changes()"), 1L)) {
          checksums.addSchemaChange(change.version().author().bytes(), encoded);
        }
      }
    }
    if (merged.size() > catalog.getChanges().size()) {
      replaceCatalog(merged);
      updateDroppedTables();
    }
  }

  /**
   * Removes a table that no commit names, with its rows and the changes that {@code definesTable}.
   */
  public void discardTable(ByteString tableId, Predicate<SchemaChange> definesTable) {
    getRows(tableId).deleteStates();
    List<SchemaChange> keptChanges = new ArrayList<>();
    for (SchemaChange change : catalog.getChanges()) {
      ByteString author = change.version().author().bytes();
      if (definesTable.test(change)) {
        connection.execute(
            "DELETE FROM _dundb_schema WHERE author = ? AND change = ?",
            author,
            change.toByteString());
        checksums.removeSchemaChange(author, change.toByteString());
      } else {
        keptChanges.add(change);
      }
    }
    replaceCatalog(keptChanges);
  }

  /** Returns whether the app has called ensureSchema since this store was opened. */
  public boolean hasDeclaredSchema() {
    return hasDeclaredSchema;
  }

  /** Returns whether this process was refused a hand-written migration, as a reader is. */
  public boolean hasRefusedMigration() {
    return hasRefusedMigration;
  }

  /** Migrations precede {@code ensureSchema}, so a write that is refused before it can be one. */
  public void recordRefusedWrite() {
    hasRefusedMigration |= !hasDeclaredSchema;
  }

  public void markSchemaDeclared() {
    hasDeclaredSchema = true;
  }

  /** Stores {@code override}, and migrates the tables. */
  public void setOverride(SchemaOverride override) {
    if (!override.equals(catalog.getOverride())) {
      writeProperty(OVERRIDE_PROPERTY, override.toByteString());
      replaceCatalog(catalog.getChanges());
    }
  }

  /** Returns the highest ordinal of a named migration that this device's app has called. */
  public int readCalledOrdinal() {
    return readProperty(CALLED_ORDINAL_PROPERTY) instanceof Long ordinal ? ordinal.intValue() : 0;
  }

  /** Stores {@code localSchema}. A local table whose id changes is empty afterward. */
  public void setLocalSchema(SchemaOverride localSchema) {
    if (!localSchema.equals(catalog.getLocalSchema())) {
      writeProperty(LOCAL_SCHEMA_PROPERTY, localSchema.toByteString());
      replaceCatalog(catalog.getChanges(), catalog.getOverride());
    }
  }

  /** Drops all but the local objects from SQLite. */
  void dropReplicatedObjects() {
    replaceCatalog(List.of(), SchemaOverride.NONE);
  }

  /** See {@code ReplicatedState.listEffectiveDrops}. */
  public List<ByteString> listEffectiveDrops() {
    List<ByteString> dropIds = new ArrayList<>(catalog.getDropIds());
    dropIds.removeAll(nextVoidDropIds);
    return dropIds;
  }

  /**
   * Voids the drops that {@code authorizedIds} lacks, and returns whether that changed anything.
   * The catalog follows at {@link #activateDrops}, so a drop that is authorized before then costs
   * no migration.
   */
  public boolean restrictDrops(Set<ByteString> authorizedIds) {
    Set<ByteString> newVoidIds = new LinkedHashSet<>(catalog.getDropIds());
    newVoidIds.removeAll(authorizedIds);
    boolean changed = !newVoidIds.equals(nextVoidDropIds);
    nextVoidDropIds = newVoidIds;
    return changed;
  }

  /**
   * Adopts the drops of the catalog, and returns the previous drops of each table for which they
   * differ. The caller must then hide or show the rows of those tables.
   */
  public Map<ByteString, DropMarks> activateDrops() {
    if (!nextVoidDropIds.equals(voidDropIds)) {
      voidDropIds = nextVoidDropIds;
      writeProperty(VOID_DROPS_PROPERTY, ByteString.copyFrom(voidDropIds));
      replaceCatalog(catalog.getChanges());
    }
    if (activeDrops.equals(catalog.getDropMarks())) {
      return Map.of();
    }
    Map<ByteString, DropMarks> previousDrops = new LinkedHashMap<>();
    for (CatalogTable table : catalog.getAllTables()) {
      DropMarks previous = activeDrops.getOrDefault(table.getId(), DropMarks.NONE);
      if (!previous.equals(catalog.getDropMarks().getOrDefault(table.getId(), DropMarks.NONE))) {
        previousDrops.put(table.getId(), previous);
      }
    }
    activeDrops = catalog.getDropMarks();
    rowsByTable.clear();
    return previousDrops;
  }

  /** Shows each dropped table that has rows, and hides each that has none. */
  public void updateDroppedTables() {
    for (CatalogTable table : catalog.getDroppedTables()) {
      if (table.isHidden() == hasRows(table.getId())) {
        replaceCatalog(catalog.getChanges());
        return;
      }
    }
  }

  /** Starts a savepoint. Savepoints end in reverse order. */
  public Savepoint createSavepoint() {
    return createSavepoint("nested");
  }

  /** Runs {@code action} in a savepoint, which is rolled back if the action throws. */
  public <T> T runAtomically(Supplier<T> action) {
    Savepoint statementSavepoint = createSavepoint();
    T result;
    try {
      result = action.get();
    } catch (RuntimeException | Error e) {
      statementSavepoint.rollback();
      throw e;
    }
    statementSavepoint.release();
    return result;
  }

  /** Starts a savepoint that can also end before later ones with other names, and ends those. */
  public Savepoint createSavepoint(String name) {
    connection.execute("SAVEPOINT " + name);
    return new Savepoint(name);
  }

  /**
   * Starts a savepoint while there is no other. If nothing is uncommitted, the open transaction
   * serves as one, so that SQLite need not journal each page that changes.
   */
  public Savepoint createOutermostSavepoint() {
    return connection.hasWritten() ? createSavepoint("outermost") : new Savepoint(null);
  }

  /** Reloads the caches after a rollback. */
  public void reload() {
    catalog.markReplaced();
    dropTriggers();
    setChecksIgnored(false);
    load();
  }

  /**
   * Call after the connection has moved to the file of {@code copy}, whose drops can be pending.
   */
  public void continueOnCopy(TableStore copy) {
    Set<ByteString> pendingVoidDropIds = nextVoidDropIds;
    reload();
    nextVoidDropIds = pendingVoidDropIds;
    activeDrops = copy.activeDrops;
    recordOverwrite();
    connection.markWritten();
  }

  /** A point to which the open transaction can return. */
  public final class Savepoint {
    private final Catalog initialCatalog = catalog;
    private final Runnable restoreChecksums = checksums.markState();
    private final int initialIdCount = ids.getSize();
    private final int initialTriggerCount = triggeredTables.size();

    /** Null if the transaction itself is the savepoint. */
    private final @Nullable String name;

    private Savepoint(@Nullable String name) {
      this.name = name;
    }

    public void release() {
      if (name != null) {
        connection.execute("RELEASE " + name);
      }
      connection.markWritten();
    }

    /** Undoes all changes since this savepoint, and ends it. */
    public void rollback() {
      undoChanges(true);
    }

    /** Undoes all changes since this savepoint, which stays open. */
    public void undoChanges() {
      undoChanges(false);
    }

    private void undoChanges(boolean ends) {
      restoreChecksums.run();
      if (connection.isAborted()) {
        return;
      }
      try {
        if (name != null) {
          connection.execute("ROLLBACK TO " + name);
          if (ends) {
            release();
          }
        } else {
          connection.rollback();
        }
        if (catalog != initialCatalog
            || ids.getSize() != initialIdCount
            || triggeredTables.size() != initialTriggerCount) {
          reload();
        }
      } catch (RuntimeException | Error e) {
        connection.markAborted();
        throw e;
      }
    }
  }

  /** A change makes SQLite recompile every statement. */
  private void setChecksIgnored(boolean ignored) {
    if (checksIgnored != ignored) {
      connection.setPragma("ignore_check_constraints", ignored ? 1 : 0);
      checksIgnored = ignored;
    }
  }

  private void load() {
    ids = connection.decodeContent(() -> new IdDictionary(connection));
    rowsByTable.clear();
    emptyTableIds.clear();
    catalog = connection.decodeContent(this::readCatalog);
    activeDrops = catalog.getDropMarks();
  }

  private Catalog readCatalog() {
    Set<SchemaChange> changes = new HashSet<>();
    for (List<Object> row : connection.queryRows("SELECT author, change FROM _dundb_schema")) {
      changes.add(
          SchemaChange.readFrom(
              new BinaryReader((ByteString) row.get(1)), new MachineId((ByteString) row.get(0))));
    }
    voidDropIds = readVoidDropIds();
    nextVoidDropIds = voidDropIds;
    Catalog replicated =
        new Catalog(
            groupId,
            changes,
            voidDropIds,
            id ->
                connection.queryValue(
                        "SELECT 1 FROM sqlite_master WHERE name = ?", Catalog.getHiddenName(id))
                    == null);
    // A file that awaits a replay has only local objects. Its override returns with the first
    // definition.
    SchemaOverride override = readSchema(OVERRIDE_PROPERTY);
    boolean awaitsReplay =
        changes.isEmpty()
            && override.definitions().values().stream().noneMatch(connection::hasObject);
    return applyOverride(replicated, awaitsReplay ? SchemaOverride.NONE : override);
  }

  private Set<ByteString> readVoidDropIds() {
    Set<ByteString> dropIds = new HashSet<>();
    if (readProperty(VOID_DROPS_PROPERTY) instanceof ByteString stored) {
      for (int start = 0; start < stored.size(); start += Hashes.LENGTH) {
        dropIds.add(stored.substring(start, start + Hashes.LENGTH));
      }
    }
    return dropIds;
  }

  private void replaceCatalog(Collection<SchemaChange> changes) {
    replaceCatalog(changes, readSchema(OVERRIDE_PROPERTY));
  }

  private void replaceCatalog(Collection<SchemaChange> changes, SchemaOverride override) {
    connection.getWriteTracker().stop();
    Catalog oldCatalog = catalog;
    oldCatalog.markReplaced();
    catalog =
        applyOverride(
            oldCatalog.withChanges(groupId, changes, voidDropIds, this::hasRows), override);
    followRenames(oldCatalog);
    rowsByTable.clear();
    if (!triggeredTables.isEmpty()) {
      dropTriggers();
    }
    emptyTableIds.retainAll(catalog.getDropMarks().keySet());
    new SchemaMigrator(connection, ids, checksums).migrate(oldCatalog, catalog);
  }

  private void followRenames(Catalog oldCatalog) {
    // A replay repeats the renames that the local objects have already followed.
    if (catalog.getLocalSchema().definitions().isEmpty()
        || (readProperty(LOCAL_REVISION_PROPERTY) instanceof Long revision
            && oldCatalog.getRevision() < revision)) {
      return;
    }
    writeProperty(
        LOCAL_REVISION_PROPERTY, (long) Math.max(oldCatalog.getRevision(), catalog.getRevision()));
    LocalReferences.Result result =
        LocalReferences.followRenames(oldCatalog, catalog, readSchema(MOVED_OBJECTS_PROPERTY));
    writeProperty(MOVED_OBJECTS_PROPERTY, result.moved().toByteString());
    SchemaOverride renamed = result.schema();
    if (!renamed.equals(catalog.getLocalSchema())) {
      writeProperty(LOCAL_SCHEMA_PROPERTY, renamed.toByteString());
      catalog = applyOverride(catalog.getReplicated(), catalog.getOverride());
    }
  }

  private Catalog applyOverride(Catalog replicated, SchemaOverride override) {
    SchemaOverride localSchema = readSchema(LOCAL_SCHEMA_PROPERTY);
    return override.definitions().isEmpty() && localSchema.definitions().isEmpty()
        ? replicated
        : new Catalog(groupId, replicated, override, localSchema, readCalledOrdinal());
  }

  private SchemaOverride readSchema(String property) {
    return readProperty(property) instanceof ByteString stored
        ? SchemaOverride.parse(stored)
        : SchemaOverride.NONE;
  }

  private boolean hasRows(ByteString tableId) {
    CatalogTable table = catalog.findTableById(tableId);
    if (table == null) {
      return false;
    }
    boolean isEmpty =
        emptyTableIds.contains(tableId)
            || connection.queryValue("SELECT 1 FROM " + Names.quote(table.getName()) + " LIMIT 1")
                == null;
    if (isEmpty && table.isHidden()) {
      emptyTableIds.add(tableId);
    }
    return !isEmpty;
  }

  private void dropTriggers() {
    triggeredTables.clear();
    for (List<Object> row :
        connection.queryRows(
            "SELECT name, type FROM sqlite_temp_master WHERE type IN ('trigger', 'view') ORDER BY type")) {
      connection.execute("DROP " + row.get(1) + " temp." + Names.quote((String) row.get(0)));
    }
  }
}
