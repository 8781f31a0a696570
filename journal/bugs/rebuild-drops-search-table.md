# A rebuild dropped the FTS5 table of its source

- **Found by:** A model that tested migrations independently, on separate processes.
- **Symptom:** Searches, and inserts with an indexing trigger, failed with `no such table`.
- **Cause:** A rebuild removes all objects of its table, whereas SQLite keeps an FTS5 table.
- **Fix:** The author defines the search indexes again after the rebuild, so stored changes keep their meaning. The
  migration may still create them itself.
- **Test:** `RebuildRecognitionTest#searchIndexSurvivesARebuild`.
- **Cost:** None.
