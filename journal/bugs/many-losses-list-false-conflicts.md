# After 10,000 conflicts, a snapshot listed knowing overwrites

- **Found by:** the developers, who documented it.
- **Symptom:** A member that caught up from a snapshot got conflicts for values that others had seen and replaced.
- **Cause:** The lists of lost values and equal writes had to fit in the snapshot's header. Beyond their limits, one record
  stood for all of an author's values in a table.
- **Fix:** Each chunk carries the records of its rows, so no list needs a limit for the group.
- **Test:** `OpenLimitTest.snapshotAfterManyConflictsListsNoKnowingOverwrite` and `snapshotAfterManyEqualWritesListsNoKnowingOverwrite`.
- **Cost:** Files and snapshots keep a record for every cell and author that had a conflict. Building a snapshot takes one more
  query per row of a table with such records.
- **Still open:** A restored device can list knowing overwrites. A snapshot names only the last commit of its chain, so the
  device cannot prove that its own commits precede that one, and [presumes](../snapshot-conflicts.md) that they are concurrent.
  The opposite presumption would hide real conflicts. `RestoredConflictTest` has the expected failure.
