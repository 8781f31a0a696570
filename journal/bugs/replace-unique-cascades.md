# REPLACE with a column list deleted the row that matched by UNIQUE

- **Found by:** a model that tested SQL independently.
- **Symptom:** The unnamed columns became NULL and the row's children were deleted, although the docs promise neither.
- **Cause:** Only a conflict of the primary key became an update.
- **Fix:** The statement looks up its row as an upsert without a target does, and sets `last_insert_rowid()`. A written
  key that differs becomes an update of the key.
- **Test:** `UpsertTest.replaceUpdatesTheRowThatMatchesByAUniqueKey`.
- **Cost:** One execution per row.
