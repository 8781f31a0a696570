# A WAL that was cut to 0 bytes lost its writes without a report

- **Found by:** a model that tested the fix for damaged WALs independently.
- **Symptom:** After a crash and the truncation, 20 unsent rows were gone, and the device reported nothing.
- **Cause:** The erasure of deleted values also empties the WAL, so an empty one counted as checkpointed.
- **Fix:** A commit follows each such erasure, so an empty WAL whose index counts frames is damage: the device logs an
  error and rebuilds the file. No fix can restore the destroyed commits.
- **Test:** `DamagedWalTest.emptiedWalIsReported`, `outdatedIndexOfAnErasedWalIsNoDamage`.
- **Cost:** One more commit per erasure. A power failure between the two steps can cause a needless rebuild.
