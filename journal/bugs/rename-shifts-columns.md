# A rename without a copy shifted later columns

- **Found by:** A model that tested the fixes of migrations independently, on separate processes.
- **Symptom:** After a merged rebuild had renamed the input of a STORED column, each later column showed its neighbour's value.
- **Cause:** An invalid STORED column has a field in SQLite's records, and a valid one has none. The
  [replaced CREATE statement](column-rename-copies-table.md) then described other records than the stored ones.
- **Fix:** The statement is replaced only if SQLite's `table_xinfo` shows the same virtual columns. Otherwise the rows are copied.
- **Test:** `ConcurrentMigrationTest#renameThatInvalidatesAStoredColumnKeepsLaterColumns`.
- **Cost:** None.
- **Rejected:** Making invalid columns virtual would shift those in existing files.
