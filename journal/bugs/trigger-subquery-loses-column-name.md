# OLD and NEW lost their column names in a subquery

- **Found by:** a model that tested the clients independently.
- **Symptom:** A trigger with `SELECT id FROM (SELECT old.id)` failed with "no such column" when it fired.
- **Cause:** `AppTrigger` replaces the reference, from which SQLite derives the name of the result.
- **Fix:** `ResultAliases` adds the name as an alias.
- **Test:** `TriggerTest#oldAndNewKeepTheirColumnNamesInASubquery`.
- **Cost:** Where the alias could hide a column of an enclosing query, a CTE with a column list wraps the subquery instead.
- **Still open:** A column list cannot name the results of an asterisk, so that combination fails.
