# Liquibase indexed the condition of a partial index instead of its columns

- **Found by:** a model that compared Liquibase's changes on DunDB and on sqlite-jdbc.
- **Symptom:** After `addColumn` or `dropColumn`, `UNIQUE INDEX ON notes (title) WHERE rank > 0` was `UNIQUE INDEX ON notes (rank > 0)`,
  which allows one row with a positive rank.
- **Cause:** Liquibase takes a non-null `FILTER_CONDITION` of `getIndexInfo` as the indexed expression. sqlite-jdbc reports none.
- **Fix:** It is null on a connection that has used a migration tool's history table.
- **Test:** `JdbcToolsTest.liquibaseKeepsTheColumnsOfAPartialIndex`.
- **Cost:** It needs the default name of the history table. As on plain SQLite, the index [loses its condition](liquibase-drops-constraints.md).
  An index that was already changed must be created again.
