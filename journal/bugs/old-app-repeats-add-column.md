# An old app version's repeated ADD COLUMN emptied its column

- **Found by:** A model that tested the fixes of migrations independently, on separate processes.
- **Symptom:** An app that ignores the error of a redundant ADD COLUMN at each start created a new, empty column after
  another device's rename.
- **Cause:** `MigrationNames` took any failure of a schema statement as evidence of a newer app.
- **Fix:** A CREATE or ADD COLUMN falls back to the group's names only if it has a name that the declarations hide.
- **Test:** `AppVersionTest#oldVersionCannotRepeatItsOwnDefinition` and `#migrationToolReusesANameAfterASkippedVersion`.
- **Cost:** After a skipped version, a hand-written migration that starts by reusing a name fails as a duplicate until
  `ensureSchema` has removed the declarations. Its text equals the old version's.
