# A second run of a migration reverted an edit in an existing column silently

- **Found by:** a model that tested the fixes of migrations and upserts independently.
- **Symptom:** Both runs folded `archived` into `status`. The outdated result won, and nobody had a conflict.
- **Cause:** The merge looked for the other run's results only in columns without a value.
- **Fix:** A result that replaces a different value counts too.
- **Test:** `MigratedValueTest#editThatAnotherRunRevertsInAnExistingColumnIsListed`.
- **Cost:** A converted edit is listed falsely if a snapshot has an edit of its row from before the other run
  (`#snapshotWithAnEditOfAnotherColumnListsNoConvertedEdit`), or if that device's next rebuild changes the row.
