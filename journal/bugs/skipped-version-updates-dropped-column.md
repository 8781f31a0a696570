# An UPDATE after a skipped app version read a dropped column

- **Found by:** A model that tested the fixes of migrations independently, on separate processes.
- **Symptom:** A skipped version had replaced `price`. The next migration, ADD COLUMN and UPDATE, computed 0 from the
  former column for every member.
- **Cause:** Both statements were valid with the declared names, and neither counted as a migration.
- **Fix:** Flyway and Liquibase [use the group's names](liquibase-after-skipped-version.md) throughout. While a name
  has two meanings, a new column also ends the declarations, and a RENAME or DROP after an ambiguous statement
  [runs that again](rebuild-stores-temporary-keys.md) with the group's names.
- **Test:** `JdbcToolsTest#flywayUsesTheGroupNamesAfterASkippedVersion` and
  `AppVersionTest#migrationAfterASkippedVersionUsesTheGroupNames`.
- **Cost:** A hand-written migration that consists of an UPDATE alone equals an old version's write, and needs an
  `ensureSchema` without statements first.

## Why a lone UPDATE keeps the declared names

`dundb node` restarts while an old app version keeps running, which then sends `UPDATE tasks SET color = ...`. Or the app
restarts in a new version, whose migration is that same statement. The file and all calls are equal, but the first must
write the former column, and the second the group's. No rule can serve both, so the declarations apply until the app removes them.
For the same reason, a transaction is refused if it has returned rows under the declared names before it shows itself to be a
migration, or if it only copies an ambiguous table and shows neither.
The lone UPDATE stays an open bug, marked by `AppVersionTest#updateAfterASkippedVersionUsesTheGroupColumn`.
