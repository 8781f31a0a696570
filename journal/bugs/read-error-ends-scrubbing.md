# One failed read ended a host's scrubbing until its restart

- **Found by:** a model that read the code.
- **Symptom:** After a storage failure during a pass, the host never verified its checksums again.
- **Cause:** Each step of a pass scheduled the next one only if it had not thrown.
- **Fix:** A failed listing is repeated after ten minutes, and a failure after a group's scan still schedules the next
  group.
- **Test:** `RepairTest.scrubberContinuesAfterAFailedRead`.
- **Cost:** None.
