# A statement with many function calls corrupted the search index

- **Found by:** a model that tested SQL independently.
- **Symptom:** After an acknowledged bulk INSERT, a search failed with "fts5: corruption found", and the file was
  rebuilt.
- **Cause:** A statement's memory allowance is divided among its values, which lowered SQLite's length limit below the
  size of an FTS5 page. FTS5 ignores the failed bind.
- **Fix:** In a write transaction of a group with a search index, the limit is at least 64 KiB.
- **Test:** `DerivedStorageTest`.
- **Cost:** Such a statement can use 64 KiB for each of its values, even beyond its allowance.
