# One changed bit in a snapshot's manifest ended sync

- **Found by:** a model that checked earlier suspicions on real processes.
- **Symptom:** After its rebuild, a member refused every session with "Entry follows a gap in its chain".
- **Cause:** The rebuild dropped the manifest but kept the state record of its slot. The next snapshot got that slot,
  counted as complete, and so was never appended to the log.
- **Fix:** A salvage deletes the states and chunks without a manifest. A receiver appends any snapshot whose commits its
  log lacks, which also releases a device that is already stuck.
- **Test:** `DamagedRecordTest.snapshotWithACorruptManifestIsReceivedAgain`.
- **Cost:** None.
- **Failed attempts:** Tests that only compared the final rows passed without the fix, because a later snapshot took
  another slot.
