# A backup copied over a host's directory left broken groups

- **Found by:** a model that tested the operator's procedures independently.
- **Symptom:** The host served 0 of 6 groups, while `fleet status` exited with 0 and no group counted as corrupt.
- **Cause:** RocksDB replayed the later write-ahead logs that were still there, across a gap. The scrubber verified only
  records that exist.
- **Fix:** The replay ends at a gap in the sequence numbers, unless the file `importing` explains it. The scrubber also
  counts log items and chunks, recomputes the digest, and refills a group that lacks a record.
- **Test:** `RocksDbEngineTest` and `RepairTest`.
- **Cost:** A start opens RocksDB twice, and the scrubber parses each group's control records. If an earlier release
  crashed during a refill, the first start treats its last writes as lost and fetches them again.
- **Alternatives:** RocksDB's own `track_and_verify_wals` has no setter in Java, and was not tried.
