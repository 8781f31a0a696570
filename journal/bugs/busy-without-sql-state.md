# Tools did not retry a transaction after BUSY

- **Found by:** a model that tested the clients independently.
- **Symptom:** JDBI's `SerializableTransactionRunner` gave up at the first conflict.
- **Cause:** The exception had no SQL state.
- **Fix:** It has 40001.
- **Test:** `JdbcConnectionStateTest#editingAnArrayHidesNoConcurrentCommit`.
- **Cost:** None.
