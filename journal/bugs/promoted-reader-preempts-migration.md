# A promoted reader's write made a migration fail on every device

- **Found by:** the developers, by reasoning.
- **Symptom:** A hand-written RENAME COLUMN failed with "Duplicate column name", and the new name was NULL in earlier rows.
- **Cause:** The reader was refused the migration, and declared the new schema. After its promotion, its first write published those columns as new ones.
- **Fix:** If a process was refused a write before its `ensureSchema`, a write that would publish a declaration is refused until its next start.
- **Test:** `NamedMigrationSyncTest.promotedReaderCannotPreemptItsHandWrittenMigration`.
- **Cost:** Such a device cannot write to those tables until it restarts, or another writer has migrated.
- **Rejected:** Recognizing the migration by its statements. A reader's transaction is refused before they are known.
