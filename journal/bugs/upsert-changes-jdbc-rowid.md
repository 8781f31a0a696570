# An updating upsert changed `last_insert_rowid()` over JDBC

- **Found by:** A model that tested JDBC independently.
- **Symptom:** A child row referenced the key of a row that an upsert had updated, in place of its inserted parent.
- **Cause:** The connection took the value from the generated keys, which include updated rows.
- **Fix:** It takes the transaction's own `last_insert_rowid()`.
- **Test:** `JdbcConnectionStateTest#upsertThatUpdatesLeavesTheLastRowid`.
- **Cost:** None.
