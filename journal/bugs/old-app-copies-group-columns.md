# An old app version's INSERT ... SELECT exchanged columns

- **Found by:** A model that tested the fixes of migrations independently, on separate processes.
- **Symptom:** After a newer version had reordered a table, an old one archived `SELECT *` into the wrong columns, and
  could lose its names.
- **Cause:** Every INSERT ... SELECT into a table of the same transaction counted as a migration.
- **Fix:** It uses the group's names only if it has two meanings and the process has not called `ensureSchema`. The
  transaction runs again if a later statement contradicts the declared names, and is refused if none confirms the group's names.
- **Test:** `AppVersionTest#runningOldVersionCopiesItsOwnColumns`, `#rebuildBeforeTheDeclarationCopiesTheGroupColumns`
  and `#migrationThatHasUsedADeclaredNameRunsAgain`.
- **Cost:** A refused transaction needs a call of `ensureSchema` first.
