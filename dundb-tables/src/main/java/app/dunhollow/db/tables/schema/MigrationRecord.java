package app.dunhollow.db.tables.schema;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.row.BinaryReader;
import app.dunhollow.db.tables.row.BinaryWriter;
import app.dunhollow.db.tables.row.MalformedDataException;
import app.dunhollow.db.tables.row.MigrationStage;
import app.dunhollow.db.tables.row.Version;
import com.google.protobuf.ByteString;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Says that a named migration has run, or holds one of its rules. Its schema change names a table
 * that cannot exist, so a release without named migrations stores and forwards it.
 *
 * @param author tells the runs of one migration apart
 * @param ordinal one above the highest that its author's schema had
 */
public record MigrationRecord(
    MachineId author, String name, int ordinal, int step, @Nullable RowRule rule) {

  /** No stored id has an upper-case ASCII letter. */
  private static final List<String> MARKER = List.of("MIGRATION");

  /** Returns null unless {@code change} is a valid result of {@link #toChange}. */
  static @Nullable MigrationRecord parse(SchemaChange change) {
    if (!isRecord(change)) {
      return null;
    }
    String literal = ((Definition.Table) change.definition()).columns().get(0).defaultSql();
    try {
      BinaryReader reader =
          new BinaryReader(Bytes.wrap(Base64.getDecoder().decode(literal.replace("'", ""))));
      String name = reader.readText();
      int ordinal = reader.readIndex(MigrationStage.MAX_ORDINAL + 1);
      int step = reader.readIndex(MigrationStage.MAX_STEP + 1);
      RowRule rule =
          reader.hasRemaining()
              ? RowRule.readFrom(reader, MigrationStage.forStep(ordinal, step))
              : null;
      return ordinal == 0
          ? null
          : new MigrationRecord(change.version().author(), name, ordinal, step, rule);
    } catch (IllegalArgumentException | MalformedDataException | DunDbException e) {
      return null;
    }
  }

  static boolean isRecord(SchemaChange change) {
    return change.action() == SchemaChange.Action.DROP_COLUMN && change.storedIds().equals(MARKER);
  }

  public SchemaChange toChange(Version version, int revision) {
    BinaryWriter writer = new BinaryWriter();
    writer.writeText(name);
    writer.writeNumber(ordinal);
    writer.writeNumber(step);
    if (rule != null) {
      rule.writeTo(writer);
    }
    Limits.checkLimit(
        "Size in bytes of a migration's statement with the columns that it uses",
        writer.getSize(),
        Limits.MAX_RULE_BYTES);
    String literal = Base64.getEncoder().encodeToString(writer.toByteString().toByteArray());
    return new SchemaChange(
        version,
        SchemaStatement.parseDefinition("CREATE TABLE _ (_ DEFAULT '" + literal + "')"),
        0,
        SchemaChange.Action.DROP_COLUMN,
        revision,
        Hashes.computeHash("dundb/migration/1", ByteString.copyFromUtf8(name))
            .substring(0, CatalogTable.ID_LENGTH),
        MARKER);
  }
}
