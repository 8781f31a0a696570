# A rebuild or rename of a local table emptied its local children

- **Found by:** A model that tested the fixes of migrations independently, on separate processes.
- **Symptom:** After Liquibase's `addColumn` on a local table, its child table was empty and referenced a missing table.
  On the child, the change failed. A copy through a local view published the rows.
- **Cause:** A local table's id covered its foreign keys, so the parent's rename replaced the child by an empty table.
  The references stayed on the temporary name, and the copy became local only after it was filled.
- **Fix:** The id omits the foreign keys. The DROP of a renamed local table moves its references to the table that has
  taken its name. A copy with its source's name becomes local before its INSERT. Views count as their tables.
- **Test:** `RebuildRecognitionTest#rebuildOfALocalTableKeepsItsRelations`, `#renameOfALocalParentKeepsItsChildren` and
  `#rebuiltLocalTableStaysLocal`.
- **Cost:** None.
