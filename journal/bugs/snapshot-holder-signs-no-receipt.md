# A writer signed no receipt for commits inside its snapshot

- **Found by:** a model that tested the core independently.
- **Symptom:** An admin that reached only a reader lacked a removed device's replicated writes, although that reader was connected
  to a writer that had them.
- **Cause:** A receipt covers the first entries of a request. A writer that got those commits as a snapshot knows only the last id.
- **Fix:** Such a writer signs its tips of that chain. The reader adds the headers of their ancestors, as an `AncestryProof`.
- **Test:** `StorageReceiptTest.readersDeliverTheCommitsThatAWriterHoldsInsideASnapshot`, `ModifiedPeerTest.forgedStorageReceiptIsRefused`.
- **Cost:** Three message fields, and one header per commit.
- **Alternatives:** The writer cannot sign for every entry before the last one that it knows: a reader could list a late commit first.
