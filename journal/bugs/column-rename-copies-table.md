# A column rename copied its table

- **Found by:** A model that tested migrations independently, on separate processes.
- **Symptom:** Ten merged renames blocked local writes for over 20 s.
- **Cause:** Each changed column definition made the device decode and write all rows again.
- **Fix:** If the stored ids, types, defaults and key stay, `SchemaMigrator` replaces only the stored CREATE statement.
- **Test:** `ConcurrentMigrationTest#mergeOfAColumnRenameCopiesNoRow` and `DerivedStorageTest#mergedColumnRenameDoesNotCopyTheTable`.
- **Cost:** SQLite still builds the table's indexes again.
- **Rejected:** SQLite's RENAME COLUMN would leave the former name in the constraints' names and arguments.
