# A group whose file was emptied after a clean stop vanished silently

- **Found by:** a model that tested the operator's tools independently.
- **Symptom:** With its `.db` file deleted or truncated to 0 bytes, a group was neither open nor unreadable, and a sync
  of the device reported success.
- **Cause:** A clean stop leaves no WAL, and `GroupFiles` took two empty files for an interrupted creation.
- **Fix:** The `-gate` file also counts as content, so the group is listed as unreadable, and an invitation restores it.
- **Test:** `GroupOpeningTest.groupWhoseDatabaseFileIsLostAfterACleanStopIsListed`.
- **Cost:** None. A group whose files are all missing or empty still leaves no trace.
