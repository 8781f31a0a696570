# A change event omitted the rows that a reader discarded

- **Found by:** a model that tested the clients independently.
- **Symptom:** After a writer's removal, rows vanished from two tables, and the event named one unchanged key.
- **Cause:** Clearing the tables for a replay recorded no change.
- **Fix:** The next commit reports every table as wholly changed.
- **Test:** `ClearedTablesEventTest`.
- **Cost:** None.
