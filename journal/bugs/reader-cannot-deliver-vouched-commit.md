# A writer behind a reader could not deliver a removed member's commit

- **Found by:** the simulator; see [late commits](../late-entries.md).
- **Symptom:** Other members refused a removed member's INSERT, and so did not show a present writer's UPDATE of that row.
- **Cause:** A writer vouched for a commit only by sending it directly.
- **Fix:** After a refusal, the reader asks the writers for a signed receipt that lists the commits, and passes it on.
- **Test:** `StorageReceiptTest#readersDeliverARemovedAuthorsCommitsThatAWriterHolds`
- **Cost:** One new session per 256 commits. A writer that never returns needs [held tips](lost-writer-vouched-for-nothing.md).
