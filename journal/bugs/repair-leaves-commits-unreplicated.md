# After a repair, a device never reported its commits as replicated

- **Found by:** a model that tested sync independently, on real processes and with simulator seed 9001874.
- **Symptom:** The peers had every row, but `replicated` stayed false, and `forget(false)` was refused.
- **Cause:** Each of these left own commits [detached](../corrupt-records.md) for good, where they counted as unreplicated.
  - A salvage kept a split commit that lacked a part. The replay then marked it as unapplied, and the log was truncated.
  - A former writer got a placeholder entry, which only a writer can deliver.
  - A snapshot returned the detached commits, but named only the last one.
- **Fix:** A salvage treats a commit that lacks a part as lost. A former writer gets a placeholder only if its log has lost an own
  commit, and no marker file says that peers held all of its own. A detached entry that the log contains proves the same for its parents.
- **Test:** `RepairedStatusTest`, `LogRecoveryTest.detachedOwnCommitsThatASnapshotContainsAreReplicated`.
- **Cost:** An empty file per group in which the device cannot write.
- **Still open:** A former writer cannot deliver a placeholder. So the rows of a destroyed commit of its own, and of all later ones, wait
  until it can write again. A device that learns of its demotion or removal only after a repair stays unreplicated.
  `RepairedStatusTest` has both expected failures.
