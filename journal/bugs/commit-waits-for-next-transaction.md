# A commit waited for the next transaction

- **Found by:** a model that tested the Java API and JDBC independently.
- **Symptom:** Two threads that committed under a common monitor deadlocked.
- **Cause:** A commit passed the write lock to a waiting thread before its fsync, and then waited for that thread's
  application code.
- **Fix:** Only queued batches share an fsync, and `GroupLock` flushes them before the executor gets another owner.
  Every other transaction flushes in its own commit.
- **Test:** `JdbcConcurrencyTest.commitReturnsWhileTheNextTransactionIsOpen`. `GroupCommitTest` required the faulty
  order; it now makes the same assertions about queued batches.
- **Cost:** Concurrent `runTransaction` calls and explicit JDBC transactions take one fsync each.
