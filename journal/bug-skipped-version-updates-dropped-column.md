# An UPDATE after a skipped app version read a dropped column

- **Found by:** A model that tested the fixes of migrations independently, on separate processes.
- **Symptom:** A skipped version had replaced `price`. The next migration, ADD COLUMN and UPDATE, computed 0 from the
  former column for every member.
- **Cause:** Both statements were valid with the declared names, and neither counted as a migration.
- **Fix:** Flyway and Liquibase [use the group's names](bug-liquibase-after-skipped-version.md) throughout. While a name
  has two meanings, a new column also ends the declarations, and a RENAME or DROP after an ambiguous statement is
  refused.
- **Test:** `JdbcToolsTest#flywayUsesTheGroupNamesAfterASkippedVersion` and
  `AppVersionTest#migrationAfterASkippedVersionUsesTheGroupNames`.
- **Cost:** A hand-written migration that consists of an UPDATE alone equals an old version's write, and needs an
  `ensureSchema` without statements first.
