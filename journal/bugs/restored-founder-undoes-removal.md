# A restored founder undid the removals that her backup lacked

- **Found by:** a model that tested membership independently, on real processes.
- **Symptom:** Removing the lost id made a removed member a writer again.
- **Cause:** Writers omitted receipts for the founder's only device, although its restored backup can remove it.
- **Fix:** The exemption is gone.
- **Test:** `RestoredDeviceTest.restoredFounderKeepsARemovalThatItsBackupLacks`
- **Cost:** Without hosts, up to one receipt per writer for each of the founder's removals.
