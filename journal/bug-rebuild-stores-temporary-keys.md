# A rebuild stored references to keys that its DROP replaced

- **Found by:** A model that tested the fixes of migrations independently, on separate processes.
- **Symptom:** A rebuild omitted the assigned key. A trigger, a view, an INSERT into the copy or `last_insert_rowid()`
  then read the new keys, and the stored references matched no row after the DROP.
- **Cause:** `OmittedKeys` searched only the statement's own text, and exempted every INSERT into the copy.
- **Fix:** It also searches the views and triggers that a statement can run and the copy's RETURNING clause, exempts only
  the target of an INSERT, and compares `last_insert_rowid()` with the new keys. The DROP is then refused.
- **Test:** `OmittedKeyRebuildTest`.
- **Cost:** Such a rebuild must copy the key. The check compares names, so another table's column with the key's name
  also causes a refusal (`#keyOfAnotherTableIsAccepted`). Keys that pass through JDBC (generated keys, and its
  substitution of `last_insert_rowid()`), and triggers that a foreign key action fires, are not checked
  (`#generatedKeyStoredByTheApplicationIsRefused`).
- **Rejected:** Copying the source's keys at once makes [concurrent copies collide](bug-concurrent-copies-share-keys.md).
