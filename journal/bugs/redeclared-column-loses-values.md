# Renaming a dropped and redeclared column emptied it

- **Found by:** A model that tested migrations independently, on separate processes.
- **Symptom:** After DROP COLUMN, `ensureSchema` with that column, and RENAME COLUMN, every value was NULL.
- **Cause:** The column existed only in the declarations, so the rename had no replicated effect.
- **Fix:** The rename first returns the column to the group, by a rebuild that keeps its id and defines the indexes and
  triggers again.
- **Test:** `AppVersionTest#renameOfARedeclaredColumnKeepsItsValues`.
- **Cost:** As any rebuild, it drops a concurrently created index. A redeclared column has its former values, because
  its app is indistinguishable from an old version.
