# A promoted reader's declarations failed its migration

- **Found by:** a model that tested the clients and migrations independently.
- **Symptom:** RENAME COLUMN, ADD COLUMN and CREATE TABLE failed with a duplicate name.
- **Cause:** As a reader, the device could not migrate, so `ensureSchema` had added the new names on that device.
- **Fix:** Before the first `ensureSchema` of a start, a migration removes such declarations.
- **Test:** `PromotedReaderTest`.
- **Cost:** None.
- **Still open:** A write between the promotion and the migration publishes the names as new columns, and the migration
  then fails on every device (`#migrationRunsAfterAWrite`). A fix needs a RENAME that joins two columns with values,
  which was not built. Not publishing would hide the written value.
