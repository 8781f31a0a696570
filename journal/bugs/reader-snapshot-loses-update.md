# A reader discards the snapshot that an offline writer's update follows (open)

- **Found by:** a model that tested recent fixes independently, with real processes.
- **Symptom:** A reader holds a member's `INSERT` only inside that member's snapshot. A writer updates the row, syncs
  with the reader and stops. A partitioned founder removes the member. After the heal, the reader and the founder lack
  the row and report that they are caught up. The row returns with the writer, and is lost if the writer never connects.
- **Cause:** From reading the code: `RefusedItems.handleReport` attempts no proof for a snapshot, and a snapshot's
  receipt needs a connected writer, so the reader discards the snapshot.
- **Fix:** None has been attempted. The workaround is to connect the writer again.
- **Test:** `StorageReceiptTest.readerDeliversTheSnapshotThatAnOfflineWritersUpdateFollows`, expected to fail. The same
  steps pass if the reader holds commits.
