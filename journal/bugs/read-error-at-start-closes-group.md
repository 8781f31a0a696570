# After read errors at a start, a group never opened by itself

- **Found by:** a model that tested the operator's tools independently.
- **Symptom:** The group stayed unreadable after the disk had recovered, until the process restarted.
- **Cause:** Only an `IOException` or a full disk counted as temporary. SQLite reports a failed read as its own I/O
  error, or as damage. The driver also hides the error code of a disk that fills in a rebuild's last step.
- **Fix:** Every failed open is retried: after an I/O error about once a second, and otherwise with a doubling delay.
- **Test:** `GroupOpeningTest.groupOpensByItselfOnceSqliteCanReadIt`.
- **Cost:** A file that cannot be rebuilt is tried about 16 times in its first day.
