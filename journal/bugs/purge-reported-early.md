# A purge was reported as done before its erasure

- **Found by:** a directed test on real processes.
- **Symptom:** an admin deleted and purged offline. `erased_before` passed that time as soon as it had erased below another admin's later checkpoint, which held the value.
- **Cause:** a checkpoint's time does not say which concurrent commits it covers.
- **Fix:** `erased_before` is null until this device and its hosts have erased below a checkpoint that covers the purge.
- **Test:** `CompactionTest.reportsNoErasureWhileOnlyAConcurrentPurgeHasEnded`.
