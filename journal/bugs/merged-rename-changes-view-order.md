# A merged rename changed a concurrent view's order

- **Found by:** A model that tested migrations independently, on separate processes.
- **Symptom:** A view with `SELECT -a a ... ORDER BY a` sorted by the renamed column, and no longer by its alias.
- **Cause:** `ReferenceRewriter` knew only aliases after AS.
- **Fix:** It also recognizes a name after a complete result. Opening a file replaces a view that it has stored wrongly.
- **Test:** `RenameReferenceTest#concurrentViewKeepsItsOrderByAnAlias`.
- **Cost:** None.
