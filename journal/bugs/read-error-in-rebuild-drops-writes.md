# Read errors in a rebuild's copy still discarded intact writes

- **Found by:** a model that tested the operator's tools independently.
- **Symptom:** After a second burst of read errors during a rebuild, every member lacked up to 14 of 400 rows.
- **Cause:** The [earlier fix](read-error-drops-writes.md) trusted the reads of its copy, which is on the same disk.
- **Fix:** A salvage that skips anything runs again on a new copy. Unless both read the same number of rows, the rebuild
  fails, changes nothing and is repeated.
- **Test:** `ReadFailureTest.failedReadOfTheCopyLosesNoRow`.
- **Cost:** Such a rebuild takes twice as long.
