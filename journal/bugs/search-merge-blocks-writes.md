# An update of an unindexed column blocked peers with a search index

- **Found by:** a model that tested SQL independently.
- **Symptom:** The merge of one UPDATE of 20,000 rows held the write lock for a minute.
- **Cause:** The index's trigger deleted and indexed each updated row again.
- **Fix:** The trigger runs only if an indexed column or the row number changes.
- **Test:** `DerivedStorageTest`.
- **Cost:** None.
- **Limits:** An index that an earlier version built keeps its trigger until it is built again. A large update of the
  indexed text is as slow as before.
