# A join waits for a restored writer that has forgotten its hosts (open)

- **Found by:** simulator seed 2012397 on commit 8f49daf2; a model that reviewed the old failures reduced it.
- **Symptom:** The only writer is restored to before it added hosts, and its invitation's snapshot had not reached them.
  The join reports `JOIN_STALLED`, although that writer is online.
- **Cause:** The writer knows no host, hosts dial no device, and the joiner is not yet a member that could tell it.
- **Fix:** None was attempted. The join completes once the writer adds its fleet again.
- **Test:** `StalledGroupTest#joinCompletesAfterTheOnlyWriterIsRestoredToBeforeItsHosts`, expected to fail.
