# RENAME COLUMN changed the result of a view or a trigger

- **Found by:** A model that tested migrations independently, on separate processes.
- **Symptom:** An ORDER BY on an alias without AS was renamed, and a double-quoted column beside `json_each` became a
  string. A trigger that read the column through `SELECT *` failed afterward.
- **Cause:** The catalog resolves names by a heuristic over tokens, and triggers were not verified.
- **Fix:** On the author's device, `ColumnRenameProbe` lets SQLite rename each view and trigger. A differing result
  replicates as a new definition. If neither result is valid, the rename is refused.
- **Test:** `RenameReferenceTest#viewAndTriggerResolveNamesAsSqliteDoes` and `#renameThatInvalidatesATriggerIsRefused`.
- **Cost:** A temporary database per rename. Concurrent definitions and local objects still get the heuristic.
- **Rejected:** A better heuristic would change the replay of stored renames, so that releases diverge.
