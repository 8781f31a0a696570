# RAISE(IGNORE) in an AFTER trigger left the search index stale

- **Found by:** a model that tested SQL independently.
- **Symptom:** The author's search missed new rows and returned deleted ones.
- **Cause:** The capture trigger raised IGNORE again, so SQLite skipped the index's triggers.
- **Fix:** A flag skips only the application's remaining triggers. An index of an earlier release is dropped when the
  file opens.
- **Test:** `NestedWriteTest.ignoreInAnAfterTriggerSkipsOnlyTheOtherTriggersOfItsRow`,
  `SearchIndexTest.indexOfAnEarlierReleaseIsBuiltAgain`.
- **Cost:** The first search after the upgrade builds the index.
