# An Error left a row without its log entry

- **Found by:** a model that tested the Java API and JDBC independently.
- **Symptom:** After a brief OutOfMemoryError, a row existed only on its author.
- **Cause:** Only a StorageException aborted the SQLite transaction. After an Error in a statement or in its rollback,
  the next flush committed the partial change.
- **Fix:** Any failure other than a DunDbException aborts the SQLite transaction. The next transaction or flush first
  completes a rollback that has failed.
- **Test:** `ErrorRecoveryTest` injects one to four Errors at each statement of a transaction.
- **Cost:** None.
