# Writes wait while a device's first search builds its index

- **Found by:** the developers, in their list of limits.
- **Symptom:** A write waits for the whole build, and fails with the retryable `BUSY` after 30 s.
- **Cause:** The build is one transaction on the only writing connection.
- **Fix:** None; the bug is open, and no fix was built.
- **Test:** `WriteAvailabilityTest.writeDoesNotWaitForAWholeSearchIndex`, marked as expected to fail.
- **Cost:** None.
- **Alternatives:** Filling an index in steps under another name would work. Migrations, erasure and file verification
  would then all have to handle a partial index.
