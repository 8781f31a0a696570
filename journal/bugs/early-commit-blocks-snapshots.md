# An excessive version counter blocked joins after its author's removal

- **Found by:** a model that reviewed the [known limits](../versions-and-drops.md#the-maximum-timestamp).
- **Symptom:** After one commit of a modified writer, no join that needs a snapshot ever completed. A removal changed nothing.
- **Cause:** The commit waits for a commit count that the group never reaches, and no device builds a snapshot while one waits.
- **Fix:** Snapshots and invitations omit such a commit once its author is removed, like one under an unshared key. It is still
  applied if the count is reached.
- **Test:** `LogApplierTest#removalEndsTheBlockingOfJoinsByACommitAheadOfItsHistory`
- **Cost:** Devices compare no table digests while they skip a commit. Joins wait until the removal, and no error names the author.
