# A rebuild broke local views

- **Found by:** A model that reviewed the fixes of migrations.
- **Symptom:** A peer renamed a table, copied it to its former name and dropped it, in several transactions. Local views then
  named the dropped table. A rebuild that renamed a column broke the local views of its own device only.
- **Cause:** Local objects [follow renames](local-objects-ignore-renames.md), and nothing moved them back. While a
  rebuilt table had the name of its copy, its column renames were skipped.
- **Fix:** The device records which local objects have followed a table. If that is dropped, they return to the table that has
  its former name. Column renames always apply.
- **Test:** `RenameReferenceTest#localObjectsReturnAfterARebuildOverSeveralTransactions` and
  `#localViewFollowsAColumnThatARebuildRenames`.
- **Cost:** Until the DROP, local objects use the renamed table, as replicated ones and SQLite's do.
- **Rejected:** Moving all references would redirect a view that was written for the renamed table. Dropping local
  triggers with their table, a first attempt, silently removed them in such a rebuild.
