# Liquibase erased a table after a skipped app version

- **Found by:** A model that tested the fixes of migrations independently, on separate processes.
- **Symptom:** A device declared `tasks`, received its rename to `todos`, and ran Liquibase's `addColumn`. The table
  lost all rows and columns, on every member.
- **Cause:** The metadata had the declared names, so Liquibase found no column to copy, while its statements fell back
  to the group's names. The fix of [skipped versions](skipped-version-erases-column.md) introduced that fallback.
- **Fix:** `MigrationToolState` recognizes a connection that has used the history table of Flyway or Liquibase. Until
  the app calls `ensureSchema`, its first write removes the outdated declarations. On another connection that has listed
  the declared columns, a change to the group's names is refused.
- **Test:** `JdbcToolsTest#liquibaseUsesTheGroupNamesAfterASkippedVersion`.
- **Cost:** Each JDBC statement is searched for two names. With another name for its history table, a tool needs an
  `ensureSchema` without statements first.
- **Rejected:** Group names in all metadata before `ensureSchema` would make an old version's check of `PRAGMA
  table_info` add its renamed column again.
