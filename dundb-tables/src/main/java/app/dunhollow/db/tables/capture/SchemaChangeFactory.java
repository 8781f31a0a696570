package app.dunhollow.db.tables.capture;

import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.schema.AbsentValues;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.ColumnConversion;
import app.dunhollow.db.tables.schema.Definition;
import app.dunhollow.db.tables.schema.MigrationRecord;
import app.dunhollow.db.tables.schema.SchemaChange;
import app.dunhollow.db.tables.schema.SchemaStatement;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import java.util.List;

/** Creates the validated schema changes of one statement, with ascending versions. */
final class SchemaChangeFactory {
  private final TableStore store;
  private final VersionSource versions;
  private Version lastVersion;

  SchemaChangeFactory(TableStore store, VersionSource versions) {
    this.store = store;
    this.versions = versions;
    lastVersion = store.getCatalog().getHighestVersion();
  }

  /** Returns a change of an object other than a table, or the first change of a new table. */
  SchemaChange createChange(Definition definition, SchemaChange.Action action) {
    int generation =
        definition instanceof Definition.Table
            ? store.getCatalog().getReplicated().getNextGeneration(definition.name())
            : store.getCatalog().getNextDependentGeneration(definition.name());
    return createChange(definition, generation, action, ByteString.EMPTY, List.of());
  }

  /** Returns a change of the existing {@code table}. */
  SchemaChange createChange(
      CatalogTable table,
      Definition.Table definition,
      SchemaChange.Action action,
      List<String> storedIds) {
    return action.isMigration() || store.getCatalog().getRevision() > 0
        ? createChange(definition, 0, action, table.getId(), storedIds)
        : createChange(definition, table.getGeneration(), action, ByteString.EMPTY, List.of());
  }

  /**
   * Returns a change that moves the references from {@code formerName} to the name of {@code
   * discardedCopy}. It is a part of the preceding rebuild, and has its revision.
   */
  SchemaChange createReferenceChange(CatalogTable discardedCopy, String formerName) {
    lastVersion = versions.createVersion(lastVersion);
    return new SchemaChange(
        lastVersion,
        MigrationEditor.createDefinition(discardedCopy.getName(), "_"),
        0,
        SchemaChange.Action.RENAME_TABLE,
        store.getCatalog().getRevision(),
        discardedCopy.getId(),
        List.of(Names.normalize(formerName)));
  }

  /** Returns the change of {@code conversion}, with the revision of the preceding migration. */
  SchemaChange createConversionChange(ColumnConversion conversion) {
    lastVersion = versions.createVersion(lastVersion);
    return conversion.toChange(lastVersion, store.getCatalog().getRevision());
  }

  /** Returns the change of {@code record}, which counts as a migration of its own. */
  SchemaChange createRecordChange(MigrationRecord record) {
    lastVersion = versions.createVersion(lastVersion);
    return record.toChange(
        lastVersion, Math.min(store.getCatalog().getRevision() + 1, SchemaChange.MAX_REVISION));
  }

  /** Returns the change of {@code values}, with the revision of the preceding {@code rebuild}. */
  SchemaChange createAbsentValuesChange(AbsentValues values, SchemaChange rebuild) {
    lastVersion = versions.createVersion(lastVersion);
    return values.toChange(rebuild.tableId(), lastVersion, rebuild.revision());
  }

  private SchemaChange createChange(
      Definition definition,
      int generation,
      SchemaChange.Action action,
      ByteString tableId,
      List<String> storedIds) {
    lastVersion = versions.createVersion(lastVersion);
    int revision = store.getCatalog().getRevision() + (action.isMigration() ? 1 : 0);
    // Parsing the normalized text gives exactly the definition that every peer will have.
    SchemaChange change =
        new SchemaChange(
            lastVersion,
            SchemaStatement.parseDefinition(definition.toSql()),
            generation,
            action,
            Math.min(revision, SchemaChange.MAX_REVISION),
            tableId,
            storedIds);
    store.checkChange(change);
    return change;
  }
}
