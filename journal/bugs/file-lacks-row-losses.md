# An older file of format version 4 counted as damaged

- **Found by:** a model that checked a lead with a file from commit 8da2adb3.
- **Symptom:** A snapshot failed with "no such table: _dundb_row_losses", and the device rebuilt its tables.
- **Cause:** Only the upgrade from version 3 created that table, which is newer than version 4.
- **Fix:** Each open creates it if it is missing.
- **Test:** `LostValueTest.fileOfFormatVersion4GetsAMissingTableOfRowLosses`.
- **Cost:** Two statements per open, which write nothing to a complete file.
