# One changed bit in the WAL ended a pending join

- **Found by:** a model that tested sync independently.
- **Symptom:** A group whose founding record had not arrived became unreadable.
- **Cause:** The salvage of its log took the absent founding record for a lost one.
- **Fix:** A rebuild skips that salvage if the gate record is intact and has no founding record yet.
- **Test:** `RepairedStatusTest.pendingJoinContinuesAfterARepair`.
- **Cost:** None.
