# Two rebuilds in one transaction threw NullPointerException

- **Found by:** A model that tested migrations independently, on separate processes.
- **Symptom:** The second DROP TABLE gave `INTERNAL_ERROR` if the first rebuild kept its backup.
- **Cause:** The first rebuild discarded the table that the second copy named as its source.
- **Fix:** `PendingCopies.replaceTable` moves such copies to the rebuilt table.
- **Test:** `RebuildRecognitionTest#rebuildCanFollowOneThatKeepsItsBackup`.
- **Cost:** None.
