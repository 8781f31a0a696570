# Liquibase's addColumn removes constraints and generated expressions

- **Found by:** a model that fixed its handling of defaults.
- **Symptom:** Afterward the table has no CHECK or UNIQUE constraints, and a generated column is an ordinary one.
- **Cause:** Liquibase sends a valid rebuild, whose CREATE TABLE lacks them.
- **Fix:** None; the bug is open. The manual recommends a `sql` change.
- **Test:** `JdbcToolsTest.liquibaseKeepsTheGeneratedColumnsAndConstraintsOfAChangedTable`, marked as expected to fail.
- **Cost:** None.
- **Alternatives:** Keeping what a rebuild omits would remove the only way to drop a constraint.
