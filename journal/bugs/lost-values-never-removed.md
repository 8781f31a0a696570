# Lost values of deleted rows stay in files and snapshots (open)

- **Found by:** a model that tested [the fix for restored devices](restored-device-unlisted-increment.md).
- **Symptom:** One device deletes 30,000 rows while another updates five columns of each. A later member of the empty group
  stores 17.4 MB, against 4.4 MB before that fix.
- **Cause:** Nothing deletes from `_dundb_row_losses`, because the author can be restored from a backup of any age.
- **Attempt:** Sealing a row's values together reduced it from 34 MB. Deleting the records would undo that fix.
- **Test:** `SnapshotConflictTest.listedLostValuesOfDeletedRowsDoNotEnlargeASnapshot`, marked as expected to fail.
