# A stored conflict kept its names after a migration

- **Found by:** a model that tested the clients and migrations independently.
- **Symptom:** Restoring its values failed, or wrote to a column that had reused the name.
- **Cause:** Only names were stored.
- **Fix:** A conflict also stores ids, which the list resolves.
- **Test:** `MigratedValueTest#storedConflictFollowsMigrations`.
- **Cost:** About 17 bytes per conflict, and two names per value. Conflicts from the previous release have no ids, and
  keep their names.
