# A corrupt blob made a host refill a group without end

- **Found by:** a model that tested the operator's procedures independently.
- **Symptom:** After one flipped bit, a host began nine refills in 90 s and served no join.
- **Cause:** The erasure listed the group's keys with a scan, which also reads the values, and so failed at the corrupt
  one.
- **Fix:** If that scan fails, a range tombstone erases the group. The group counts as corrupt until a scan after the
  erasure succeeds, and as pending until it is refilled.
- **Test:** `RocksDbEngineTest`.
- **Cost:** None.
