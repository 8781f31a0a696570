# A retry of a transaction that a repair had undone wrote nothing

- **Found by:** a model that tested [the repair of partial transactions](salvage-delivers-partial-transaction.md).
- **Symptom:** After a repair had withheld a damaged transaction, a retry with its idempotency key succeeded as a duplicate.
- **Cause:** The salvage copied every idempotency record.
- **Fix:** A keyed transaction always stores its manifest, and the key beside it. The salvage keeps the manifest of each incomplete one under
  its key, and a retry runs while the tables lack one of those changes.
- **Test:** `TableRepairTest#retryOfAWithheldTransactionRunsAgain` and `retryOfADestroyedSingleChangeRunsAgain`.
- **Cost:** Up to two more properties per keyed transaction, until it is replicated.
- **Rejected:** Deleting the record would run the retry twice if a peer that had the commit returns it. That remains possible if the retry precedes that sync.
