# A search index with detail=none omitted rows

- **Found by:** a model that tested SQL independently.
- **Symptom:** After one statement rewrote a row and inserted another with the same word, a search found only one.
- **Cause:** With `secure-delete`, SQLite 3.51.3 drops the rest of such a list of rows.
- **Fix:** The index is stored with `detail=column`, and one of an earlier release is built again.
- **Test:** `SearchIndexTest.indexWithoutDetailFindsARowThatFollowsARewrittenOne`,
  `DifferentialTest.combinedFeaturesActAsInSqlite`.
- **Cost:** A larger index.
- **Alternatives:** Without `secure-delete`, the words of deleted values would stay in the file.
