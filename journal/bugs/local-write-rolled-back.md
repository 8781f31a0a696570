# Another caller's rollback erased a write to a local table

- **Found by:** two models that tested SQL and the clients independently.
- **Symptom:** While one caller's transactions failed, over a third of another's acknowledged inserts into a local table
  vanished.
- **Cause:** A transaction used the whole SQLite transaction as its savepoint unless an internal statement had run in
  it. A write to a local table runs none. Similarly, SQLite rolls back the whole transaction when it interrupts a write,
  which failed the batches that awaited the same fsync.
- **Fix:** Releasing any savepoint marks the connection as written. A batch that a later one has rolled back runs again,
  with its own fsync.
- **Test:** `CallerIsolationTest.failedBatchKeepsAnEarlierWriteToALocalTable` and
  `timeoutOfABatchDoesNotFailAnEarlierOne`.
- **Cost:** None.
