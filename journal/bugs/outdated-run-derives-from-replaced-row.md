# An outdated run of a migration derived a row from a deleted one

- **Found by:** a model that tested migrations independently, on real processes.
- **Symptom:** A device deleted a row, migrated, and inserted its key again. Another device's offline run then left a row derived from the deleted one.
- **Cause:** The insert discarded the tombstone, and with it the list of the derived rows that stay.
- **Fix:** An insert or delete by an app that knows the migration carries that list on (`KeptResults`).
- **Test:** `NamedMigrationTest.outdatedRunAddsNoRowForAKeyThatWasInsertedAgain`; 7 of its 12 cases failed.
- **Cost:** One more value in a source row whose key was used before, with 4 bytes per derived row.
- **Rejected:** Noting the delete when it is merged. A snapshot has only the later insert.
