# A backup copy made a rebuild fail

- **Found by:** A model that tested the fixes of migrations independently, on separate processes.
- **Symptom:** A migration with a backup copy was refused if a CREATE INDEX or a query of the schema came between its
  DROP and its RENAME.
- **Cause:** That statement ended the deferral of the DROP, and the copy with the most columns was the backup.
- **Fix:** The choice prefers the copy that the statement indexes, and then the latest.
  If another copy then takes the name, the transaction [runs again](rebuild-stores-temporary-keys.md) from that statement.
- **Test:** `RebuildRecognitionTest#backupDoesNotContinueTheSource` and `#laterBackupDoesNotContinueTheSource`.
- **Cost:** Those statements run twice.
