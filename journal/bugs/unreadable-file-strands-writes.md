# An unreadable file never delivered its intact unsent writes

- **Found by:** the developers, who documented it; a model that tested the operator's tools found that one damaged or
  missing page suffices.
- **Symptom:** After damage to a file's header, its schema or the first pages of its log, the group was unreadable. A new
  join restored only what the peers held.
- **Cause:** A rebuild read the old file through SQLite's schema and needed the gate record, whose two copies usually
  share a page. A new join never read the old file.
- **Fix:** A rebuild first restores the header, or else the first page of a new file, because the internal tables have
  fixed root pages; a property has those of the local tables. The gate record has a copy outside the database. A file that
  still cannot be rebuilt is imported after the new join: its rows that pass their checksums, and the device's own signed
  entries from all leaf pages, reachable or not. A snapshot carries what the log cannot take.
- **Test:** `UnreadableFileTest`, `DamagedRecordTest.unsentWriteSurvivesTheLossOfBothGateRecords`.
- **Cost:** One small file per group. Calls wait for the import, which needs free space of twice the old file's size.
- **Alternatives:** Rebuilding the whole log from scanned pages would need no new join, but a member could store a row
  that passes for a gate or control record.
- **Limits:** A write is lost if its commit and its rows are both unreadable. The rows of a local table need their root page.
