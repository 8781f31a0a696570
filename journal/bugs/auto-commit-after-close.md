# `setAutoCommit(true)` hid a rollback by a concurrent close

- **Found by:** a model that tested the clients independently.
- **Symptom:** The call returned normally, and the rows were gone.
- **Cause:** It skipped `commit`, and so its check, because the close had already cleared the transaction.
- **Fix:** Leaving manual mode calls `commit`, unless a commit has just failed.
- **Test:** `JdbcConnectionTest`.
- **Cost:** None.
