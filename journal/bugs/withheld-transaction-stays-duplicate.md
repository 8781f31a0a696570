# The retry of a transaction that a repair undid runs nothing (open)

- **Found by:** a model that checked a lead in virtual time.
- **Symptom:** A repair [withholds a transaction](salvage-delivers-partial-transaction.md). A retry with its idempotency key
  succeeds as a duplicate, and the rows stay absent. The app must repeat it with a new key.
- **Cause:** The salvage copies every idempotency record. A record names a commit's hash, and a manifest only versions, so
  nothing connects the two once the commit is destroyed.
- **Fix:** None was attempted. The manifest would need the key, also for a transaction with one change.
- **Test:** `TableRepairTest.retryOfAWithheldTransactionRunsAgain`, marked as expected to fail.
