# One unreadable sector blocked a whole group

- **Found by:** a model that replayed public bug reports and disk faults.
- **Symptom:** Every statement failed with `STORAGE_FAILURE`, also on intact tables, and each rebuild failed.
- **Cause:** SQLite's backup API reads each page that it replaces.
- **Fix:** Once the new file has been built without the unreadable pages, the rebuild overwrites exactly those with
  zeros, which makes a disk remap them.
- **Test:** `ReadFailureTest`.
- **Cost:** This path opens the file outside SQLite, which ends SQLite's POSIX lock on it until the next start.
- **Failed attempt:** The backup API reports a failed read as an I/O error, not as corruption like a query, so the first
  version never took this path.
