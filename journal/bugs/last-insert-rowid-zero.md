# JDBC's `last_insert_rowid()` became 0

- **Found by:** a model that tested the clients independently.
- **Symptom:** Of three children inserted with it, two got the parent 0. A batch did not know the connection's value.
- **Cause:** An INSERT with any other kind of key reset the value, and batches were not translated.
- **Fix:** Such an INSERT leaves the value, and each statement of a batch gets the value after the previous one.
- **Test:** `JdbcConnectionStateTest#lastRowidOutlastsInsertsWithOtherKeysAndReachesBatches`.
- **Cost:** None.
