# Flyway migrated a local table on only one device

- **Found by:** a model that tested the clients independently.
- **Symptom:** After a migration renamed a column of a local table, the other devices skipped it. Their `ensureSchema`
  added an empty column, and the values stayed in the old one.
- **Cause:** The manual said to record every migration in a table of the group. That record replicates, and a local
  table's DDL does not.
- **Fix:** The manual says to record local migrations in a local table, and gives the statement for Flyway. The database
  cannot run a skipped migration: Flyway never passes its SQL on the other devices, and the first may not send it,
  because a local table is "in no commit, snapshot or export".
- **Test:** `JdbcToolsTest.flywayWithALocalHistoryTableMigratesTheLocalTablesOfEachDevice`.
- **Cost:** A local change in a migration of the group still reaches only one device.
- **Alternatives:** Hiding the history row from other devices would repeat the migration's replicated statements. A
  refusal would keep released apps from founding groups, because Flyway's checksums forbid edits of a released
  migration. Neither was built.
