# A rebuild stored references to keys that its DROP replaced

- **Found by:** A model that tested the fixes of migrations independently, on separate processes.
- **Symptom:** A rebuild omitted the assigned key. A trigger, a view, an INSERT into the copy or `last_insert_rowid()`
  then read the new keys, and the stored references matched no row after the DROP. Other rebuilds were refused because
  they named another table's `id`.
- **Cause:** The DROP restored the source's keys in the copy only, and guessed from names whether the new ones had been read.
- **Fix:** `TransactionReplay` records the calls from the copy on. The DROP rolls back and runs them again with the source's
  keys, and with the same assigned keys and UUIDs elsewhere. It compares what each call returns with what the app received.
  A foreign key that holds only with the source's keys has the same effect.
- **Test:** `OmittedKeyRebuildTest` and `JdbcRebuildTest`.
- **Cost:** Those statements run twice and stay in memory, up to 64 MiB. The row counts that they reported are those of the first run.
- **Failed attempt:** Searching views and triggers for the key's name missed foreign key actions and JDBC, and refused valid rebuilds.

## Why the DROP is refused after the app has read the keys

Two offline devices run the same CREATE TABLE, copy and `SELECT id`. If both then commit, the keys must differ, or
[one device's rows replace the other's](concurrent-copies-share-keys.md). If both then drop the source, the keys must be equal, or the
migration duplicates every row. The SELECT returns before either is known, so no answer suits both. A refusal loses nothing,
but the previous release ran such a rebuild, so `OmittedKeyRebuildTest#rebuildCanQueryTheKeysOfItsCopy` marks it as an open bug.
