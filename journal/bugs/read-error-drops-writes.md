# Brief read errors made a rebuild discard intact writes

- **Found by:** a model that replayed public bug reports and disk faults.
- **Symptom:** After reads of a group's file had failed for about a second, both members had 146 of 600 acknowledged
  rows.
- **Cause:** SQLite reports a failed read as `SQLITE_CORRUPT`, so the rebuild skipped those pages as damaged, and then
  replaced them.
- **Fix:** A rebuild reads a copy of the file, and so knows which pages were unreadable. If it needs one of them, it
  fails, changes nothing and is repeated. It gives up pages only if the same ones, at most 64, have been unreadable for
  two minutes. A group that failed to open because of a read error is opened again.
- **Test:** `ReadFailureTest`.
- **Cost:** A rebuild needs free space of three times the file's size, not two. A bad sector in the log or a local table
  blocks the group's statements for two minutes.
- **Alternatives:** A check of all pages after the salvage misses a fault that has just ended.
