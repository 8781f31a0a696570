# A reader could not roll back to its first savepoint

- **Found by:** a model that tested the clients independently.
- **Symptom:** The rollback failed, and the write to a local table was committed.
- **Cause:** A reader's savepoint had no effect before its first write.
- **Fix:** The connection remembers such savepoints, and sets them when its write transaction begins.
- **Test:** `JdbcConnectionStateTest#readerRollsBackToASavepointThatPrecedesItsFirstWrite`.
- **Cost:** None.
