# A retried write counted as replicated

- **Found by** a model that tested the clients independently.
- **Symptom.** `whenReplicated` of a repeated `INSERT OR IGNORE` completed on a device without peers.
- **Cause.** A transaction without changes had log position 0.
- **Fix.** It waits for the status `replicated`, like a duplicate of an idempotency key.
- **Test.** `SyncOnceTest#commitWithoutChangesWaitsForEarlierWrites`
- **Cost.** None.
