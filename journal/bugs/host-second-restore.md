# A host mixed two histories after a second restore

- **Found by:** a model that tested the operator's procedures independently.
- **Symptom:** After an older and then a newer backup were copied over its directory, every start failed. In a unit test, a newer
  backup with an empty write-ahead log opened, but with the writes of both histories.
- **Cause:** The run after the first restore left a log file with a higher file number and lower sequence numbers. The replay
  ended only at a forward gap.
- **Fix:** The replay also ends at a file whose first sequence number has already been used.
- **Test:** `RocksDbEngineTest.newerBackupGetsNoWritesThatFollowedAnOlderOne`.
- **Cost:** None measured. Sequence numbers cannot reveal a leftover log that begins exactly where the backup ends, and no
  check runs after an interrupted refill. The manual therefore says to replace the directory.
- **Alternatives:** Ending the replay at any repeated number could drop confirmed writes if a failed append left a record in the same file.
