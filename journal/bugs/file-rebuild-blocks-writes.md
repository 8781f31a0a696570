# Writes wait for the rebuild of a group file

- **Found by:** the developers, in their list of limits.
- **Symptom:** After damage, a restore of a live copy or an upgrade from 0.1.0, a restarted device accepts no write
  until its file is rebuilt.
- **Cause:** The rebuild replaces the whole file in one task.
- **Fix:** None; the bug is open, and no fix was built.
- **Test:** `WriteAvailabilityTest.intactTableIsWritableAfterARestartBeforeTheRebuild`, marked as expected to fail.
- **Cost:** None.
- **Alternatives:** A write to the damaged file can overwrite pages that the rebuild needs. A write to the partial copy
  would read and check incomplete tables. Rebuilding tables on demand would still read the whole log first.
