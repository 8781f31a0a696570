# Liquibase's addColumn removes constraints and generated expressions

- **Found by:** a model that fixed its handling of defaults.
- **Symptom:** Afterward the table has no CHECK or UNIQUE constraints, and a generated column is an ordinary one.
- **Cause:** Liquibase sends a valid rebuild, whose CREATE TABLE lacks them. On a plain sqlite-jdbc database, `addColumn` and `dropColumn`
  remove the same parts: those, triggers, collations, and the expressions, conditions and DESC of indexes.
- **Fix:** None in DunDB, which executes the statements as SQLite does. The manual recommends a `sql` change. Of eight compared schemas,
  only the one with a [partial index](liquibase-partial-index.md) had another result.
- **Test:** `JdbcToolsTest.liquibaseRemovesTheSameConstraintsAsOnPlainSqlite`.
- **Cost:** None.
- **Alternatives:** The statements equal those of an app that drops the constraints on purpose. Keeping what a rebuild omits would
  remove the only way to do that.
