package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.snapshot.TestSnapshot;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Counts the work that dropped tables cause on a device that receives them. */
class DroppedTableCostTest extends TwoDeviceFixture {
  private static final int TABLE_COUNT = 8;

  @BeforeEach
  void writeAndDropTables() {
    for (int index = 0; index < TABLE_COUNT; index++) {
      first.execute(
          "CREATE TABLE old" + index + " (id TEXT PRIMARY KEY)",
          "INSERT INTO old" + index + " VALUES ('a'), ('b')");
      first.execute("DROP TABLE old" + index);
    }
  }

  @Test
  void snapshotRunsOneSchemaStatementPerDroppedTable() {
    long initialCount = countSchemaStatements();

    assertThat(TestSnapshot.build(first, 100_000).installInto(second)).isTrue();

    assertThat(countSchemaStatements() - initialCount).isEqualTo(TABLE_COUNT);
    assertThat(second.database.getDropRetention().listRetainedTables()).hasSize(TABLE_COUNT);
    second.database.restrictDrops(Set.of());
    second.execute();
    assertThat(second.query("SELECT id FROM old0 ORDER BY id")).isEqualTo("[[a], [b]]");
  }

  @Test
  void authorizationBeforeTheCommitRunsNoSchemaStatement() {
    second.receiveFrom(first);
    long initialCount = countSchemaStatements();

    second.database.restrictDrops(Set.of());
    second.database.restrictDrops(Set.copyOf(first.database.listEffectiveDrops()));
    second.execute();

    assertThat(countSchemaStatements()).isEqualTo(initialCount);
    assertThat(second.database.getCatalog().getVisibleTables()).isEmpty();
  }

  @Test
  void laterDefinitionResolvesNoDroppedTableAgain() {
    second.receiveFrom(first);
    List<CatalogTable> instances = List.copyOf(second.database.getCatalog().getDroppedTables());

    second.execute(CHORES);

    assertThat(second.database.getCatalog().getDroppedTables())
        .hasSize(TABLE_COUNT)
        .zipSatisfy(instances, (table, instance) -> assertThat(table).isSameAs(instance));
  }

  /** SQLite increments the schema version with each CREATE, ALTER and DROP. */
  private long countSchemaStatements() {
    return (Long)
        second.database.getTableStore().getConnection().queryValue("PRAGMA schema_version");
  }
}
