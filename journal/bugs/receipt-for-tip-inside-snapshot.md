# A writer that had joined from a snapshot signed no receipt

- **Found by:** a model that tested earlier fixes independently.
- **Symptom:** Without hosts, a writer behind a reader stayed unreplicated until its next write, although another writer had its commits.
- **Cause:** Its only `ReceiptRequest` preceded its catch-up, and listed a tip that the other writer held inside a snapshot.
- **Fix:** Received entries also renew the request.
- **Test:** `StorageReceiptTest#writerThatJoinedFromALaterSnapshotConfirmsThroughAReader`
- **Cost:** Up to one request a second while such a device is unreplicated and receives entries.
- **Alternatives:** Signing for a tip that a snapshot may contain could confirm a fork that the writer lacks. A removed device cannot
  catch up, so its `forget(false)` [needs another writer](../status-limits.md).
