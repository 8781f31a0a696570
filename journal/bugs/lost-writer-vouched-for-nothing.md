# A lost writer's UPDATE was invisible without a removed member's INSERT

- **Found by:** the simulator; see [late commits](../late-entries.md).
- **Symptom:** Only a reader held a removed member's INSERT, and the writer that had updated that row never connected again. Other
  members refused the INSERT, and the reader discarded it.
- **Cause:** A [receipt](reader-cannot-deliver-vouched-commit.md) needs a connected writer.
- **Fix:** A commit names the tips of other authors that its author held, and that no host stores. After a refusal, the reader sends that
  commit's header and the hash chain down to the first refused commit.
- **Test:** `StatusClaimTest#writeThatAPresentWriterBuiltOnIsDeliveredByAReader`,
  `StorageReceiptTest#readersDeliverTheCommitsThatALostWritersUpdateFollows`
- **Cost:** In a group with a reader and no reachable host, a commit has 20 more bytes for each author that wrote since the previous one, and is
  then signed before its fsync. A refused reader reads its whole log. Without a reader, a commit names only the authors of the rows that it updates (`RemovedAuthorTest`), so 20 bytes if it updates one
  whose author has written since. The bug is open for the commits of earlier releases that name no tips.
- **Alternatives:** Stored receipts arrive after the writer's commit, and only over a direct session. Tips in every group would add up to 780
  bytes to each commit of 40 busy writers without hosts, whose heals are already late. A first version searched only the log after the refused
  commit, and failed with two readers in a row.
