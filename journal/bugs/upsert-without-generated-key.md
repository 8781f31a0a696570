# An upsert that assigned only its key reported no key

- **Found by:** a model that tested the clients independently.
- **Symptom:** After `DO UPDATE SET id = id`, the generated keys and jOOQ's `returning` were empty.
- **Cause:** Change capture dropped an update without columns before the keys were listed.
- **Fix:** For an INSERT, it drops that update when the statement ends.
- **Test:** `JdbcConnectionStateTest#upsertThatChangesNothingReportsItsKey`.
- **Cost:** Such rows count toward the transaction's limits.
