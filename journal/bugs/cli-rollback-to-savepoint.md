# The shell treated ROLLBACK TO as ROLLBACK

- **Found by:** a model that read the code while it tested the clients independently.
- **Symptom:** The transaction was discarded, and the later statements committed one by one.
- **Cause:** `StatementType` looked only at the first keyword.
- **Fix:** The statement is refused before any of its script runs, as SAVEPOINT is.
- **Test:** `UserCommandsTest#rollbackToASavepointIsRefusedBeforeAnyStatementRuns`.
- **Cost:** None.
