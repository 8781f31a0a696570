# A restored device got no conflict for a discarded increment

- **Found by:** a model that reviewed an exemption of `LostValuePropertyTest`. It was reproduced only in unit tests.
- **Symptom:** A device increments a counter after its backup, and another deletes the row concurrently. The restored device
  caught up from a snapshot and listed no conflict. The same held for any value that it wrote after the backup.
- **Cause:** A snapshot merge took the lost values from the device's own tables, and the backup lacks them.
- **Fix:** The record of a loss holds the value, encrypted for its author. A device lists those values of a snapshot that it
  neither holds nor has a record of.
- **Test:** `RestoredConflictTest`, `OpenLimitTest.restoredDeviceListsALaterIncrementThatASnapshotDiscarded`, and
  `LostValuePropertyTest`, which no longer has the exemption.
- **Cost:** Each snapshot and file keeps the latest lost value of each cell and author, with about 25 bytes per cell and 70 per row.
  Nothing removes them, because a backup can be of any age.
- **Failed attempt:** Sealing each cell separately took 200 bytes per cell on a joiner, as a model that tested the fix found.
- **Rejected:** A plaintext value would reveal deleted values to later members. A peer could send the commit instead, but
  only while it still has it.
- **Limits:** The conflict for a value above 64 KiB has only the row's key. A value that the device itself replaced by
  another lost one is not listed, because snapshots would otherwise grow with the history.
