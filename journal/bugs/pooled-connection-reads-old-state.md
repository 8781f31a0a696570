# A pooled connection read the state from when the pool started

- **Found by:** a model that tested the clients independently.
- **Symptom:** With auto-commit off and the test query `SELECT 1`, a HikariCP connection missed a committed row.
- **Cause:** Every query began a read transaction, and the pool does not end the one of its test query.
- **Fix:** A query without FROM or IN pins no state.
- **Test:** `JdbcConnectionStateTest#queryWithoutATablePinsNoState`.
- **Cost:** None.
