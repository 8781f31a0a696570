# A late run of an earlier migration undid a later one

- **Found by:** A model that tested migrations independently, on separate processes.
- **Symptom:** An offline device ran migration 2 after another had run 2 and 3. The old view and a dropped trigger
  returned for the group.
- **Cause:** A DROP does not advance the revision, so the later CREATE won.
- **Fix:** A change of an index, view or trigger has the count of that name's earlier changes in its revision. The
  higher count wins. Stored changes have 0, and replay as before.
- **Test:** `ConcurrentMigrationTest#lateRunOfAnEarlierMigrationUndoesNoDrop`.
- **Cost:** None.
