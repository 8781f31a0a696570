# Liquibase failed on an expression default, or made it a string

- **Found by:** a model that tested the clients independently.
- **Symptom:** `addColumn` and `dropColumn` gave a syntax error for a table with `DEFAULT (uuid())`. They silently
  turned `TEXT DEFAULT CURRENT_TIMESTAMP` into the string `'CURRENT_TIMESTAMP'`.
- **Cause:** Liquibase rebuilds the table from `COLUMN_DEF`. It removes the outer parentheses, which SQLite requires,
  and reads any other default as a literal.
- **Fix:** On a connection that has used a migration tool's history table, `COLUMN_DEF` has one more pair of
  parentheses.
- **Test:** `JdbcToolsTest.liquibaseKeepsTheDefaultsOfAChangedTable`.
- **Cost:** It needs the default name of the history table. A default that has already become a string stays one.
