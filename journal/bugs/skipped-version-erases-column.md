# A skipped app version overwrote a renamed column in every row

- **Found by:** A model that tested migrations independently, on separate processes.
- **Symptom:** A device declared version 1, received the rename of version 2, and ran the rebuild of version 3. `SELECT
  "name"` stored the text `name` in every row of the group.
- **Cause:** The stored declarations of version 1 also applied to migrations, and SQLite reads an unknown double-quoted
  name as a string.
- **Fix:** `MigrationNames` removes the outdated declarations when a migration names a table whose names differ, or when
  a statement is valid only without them. Names that only one side has are put in backticks. A former name cannot drop
  or rename a table or column again. A rebuild also drops the omitted columns that the device did not declare.
- **Test:** `AppVersionTest#migrationAfterASkippedVersionUsesTheGroupNames` and `#formerNameCannotUndoALaterMigration`.
- **Cost:** A device with outdated declarations tokenizes each statement of a transaction once more. A query outside a
  transaction has the declared names until a migration or `ensureSchema` has run.
- **Rejected:** Disabling double-quoted strings would invalidate stored CHECKs and views. Removing the declarations at
  any DDL would take its names from a running old version.
