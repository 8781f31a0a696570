# One changed bit in the gate record stranded unsent writes

- **Found by:** a model that checked earlier suspicions on real processes.
- **Symptom:** The group was unreadable, and after a new join no member had its intact offline write.
- **Cause:** The record had no second copy, and no peer holds it.
- **Fix:** A device stores it twice, and each load restores the copy that is missing or corrupt. An existing file gets
  the copy with its next commit.
- **Test:** `DamagedRecordTest`.
- **Cost:** One more record per group.
