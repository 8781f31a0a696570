# A rebuild failed while sync waited for free space

- **Found by:** the simulator, with seed 5007394.
- **Symptom:** `NullPointerException` in `CommitLoop`.
- **Cause:** The replacement of the store cleared the error that the status reports during that wait.
- **Fix:** The error stays until the wait ends.
- **Test:** `LowDiskSpaceTest`.
- **Cost:** None.
