# A script of queries waited for the write lock

- **Found by:** a model that tested the clients independently.
- **Symptom:** Two SELECTs in `dundb sql` waited for a long write, and a joiner rejected them as a write.
- **Cause:** The fix that made such a script read one state ran it as a write transaction.
- **Fix:** A batch of several queries without an idempotency key runs on one read snapshot.
- **Test:** `MemberManagementTest#batchOfQueriesNeedsNeitherTheWriteLockNorAFinishedJoin`.
- **Cost:** Over HTTP it still needs one of the 64 threads for writes.
