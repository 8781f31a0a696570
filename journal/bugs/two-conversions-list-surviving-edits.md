# Two runs of a migration listed edits that had survived

- **Found by:** a model that tested the fixes of migrations and upserts independently.
- **Symptom:** Two devices each filled another column of one row and converted both. Each got a conflict for its converted edit.
- **Cause:** The merge took every new value of the other run for the reversal of an edit.
- **Fix:** It skips a rebuild's value that directly follows its author's own edit, if the result of this device's edit survives.
- **Test:** `MigratedValueTest#rebuildsThatConvertEditsOfTwoColumnsListNeither`.
- **Cost:** If a second result reads both edits, the editor whose run has left its default gets no conflict.
- **Still open:** An UPDATE records no inputs (`#updatesThatConvertEditsOfTwoColumnsListNeither`). A rule that counts the row's
  new values would also hide two reverted edits (`#updatesThatRevertEditsOfTwoColumnsListBoth`).
