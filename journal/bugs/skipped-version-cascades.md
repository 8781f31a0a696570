# A migration after a skipped app version deleted rows on every member

- **Found by:** A model that tested migrations on separate processes.
- **Symptom:** Version 2 changed ON DELETE CASCADE to SET NULL by a rebuild. A device went from version 1 to 3, whose
  migration deleted a list, and its items were deleted everywhere. After a skipped RENAME TO, a rebuild with a foreign key
  to the new name failed at every start.
- **Cause:** The stored declarations of version 1 applied until `ensureSchema`, except for names. Dropped triggers, unique
  indexes, defaults, collations and views had the same fault. SQLite accepts a foreign key to a missing table, so that
  CREATE TABLE did not switch to the group's names.
- **Fix:** From a process's first write until its `ensureSchema`, `SupersededRules` replaces each declared rule that the
  group's table had before a rebuild, and each dropped trigger or unique index. A definition that names a hidden table
  switches to the group's names.
- **Test:** `SkippedVersionPropertyTest` compares random histories with SQLite.
- **Cost:** An old app version behind a restarted `dundb node` has the group's rules until it declares its schema again.
- **Rejected:** Removing all declarations at a restart takes its names from that old version. Replacing every rule that
  differs would undo what the present version has changed by `ensureSchema` alone.
- **A running node:** There, a hand-written DELETE equals an old version's. So a cascade, or a trigger that changes existing rows, that the group had and a migration
  has removed runs for neither. The old version already sees the newer versions' writes without it. If the group's action sets a column that it declares NOT NULL, its table is copied twice at each start.
- **Not covered:** A rule that only `ensureSchema` has added and removed is unknown to the group, so it applies until the next `ensureSchema`.
