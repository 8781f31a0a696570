# last_insert_rowid() returned another row's key

- **Found by:** a model that tested SQL independently.
- **Symptom:** After a nested trigger, or a restart for a large value, a child referenced an audit row.
- **Cause:** Each captured insert set the key, and only the end of the whole statement corrected it.
- **Fix:** `TriggerStack` restores the key at the end of each trigger, and for a restart.
- **Test:** `NestedWriteTest.lastInsertedKeyIsRestoredAfterANestedTrigger` and `lastInsertedKeyIsRestoredForARestart`.
- **Cost:** None.
