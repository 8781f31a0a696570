# A routine snapshot filled the disk

- **Found by:** a model that tested sync independently.
- **Symptom:** With less free space than the group's size, most writes failed with `STORAGE_FULL`, again and again.
- **Cause:** A build checked no space, and its failure reloaded the group, which reset the backoff.
- **Fix:** A build starts only with free space of twice the latest snapshot and the later commits, plus 1 MiB.
- **Test:** `LowDiskSpaceTest`.
- **Cost:** A join that needs a new snapshot from that device waits for the space, and the device logs a warning.
