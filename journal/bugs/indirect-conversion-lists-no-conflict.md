# An indirect conversion hid offline writes

- **Found by:** A model that tested the fixes of migrations independently, on separate processes.
- **Symptom:** A migration read a column before its first schema statement, or through a view or a generated column, and
  dropped it. An offline write to that column got no conflict.
- **Cause:** Only the names in the text of statements after a schema change counted as reads.
- **Fix:** `PendingConversions` keeps the text of all statements. At a schema change, it follows their names through
  views, triggers and generated columns.
- **Test:** `MissedConversionTest`.
- **Cost:** A transaction holds up to 1 Mi characters of its distinct statements. A column that is named but not read
  also causes conflicts.
- **Rejected:** A conflict for every dropped column would list values that an old app version still shows, and that no
  migration needed.
