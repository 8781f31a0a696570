# One failed read ended the repair of a group

- **Found by:** a model that read the code. It was reproduced only in a unit test.
- **Symptom:** A failed read of a digest threw out of the repair queue. By the code, its group then stayed pending until a restart.
- **Cause:** The task had left its queue but still counted as queued, so no later scan added it again.
- **Fix:** An unreadable digest counts as different, and its group is synced in a session.
- **Test:** `RepairTest.refillEndsAfterAFailedRead`.
- **Cost:** One session that may be unnecessary.
