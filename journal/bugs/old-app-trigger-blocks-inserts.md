# An old app version's trigger on a dropped column blocked newer versions

- **Found by:** A model that tested migrations independently, on separate processes.
- **Symptom:** Each INSERT failed with `no such column`.
- **Cause:** The trigger replicates, but compiles only where the column is still declared.
- **Fix:** A device skips an undeclared trigger that does not compile and names a dropped column.
- **Test:** `AppVersionTest#triggerOnADroppedColumnBlocksNoNewerVersion`.
- **Cost:** None.
- **Rejected:** Keeping the trigger local would miss one that is published concurrently with the drop.
