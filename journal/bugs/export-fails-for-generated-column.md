# A merged value made every export fail

- **Found by:** a model that tested the clients independently.
- **Symptom:** After one member added `AS (body ->> 'due')` and another inserted plain text, the export failed with
  "malformed JSON".
- **Cause:** SQLite computes every generated column in an INSERT.
- **Fix:** After such a failure, the rows are inserted under a definition without the expressions, which is then
  replaced.
- **Test:** `ImportExportTest#exportKeepsAMergedRowForWhichAGeneratedColumnFails`.
- **Cost:** That table's generated columns are VIRTUAL and lack NOT NULL in the file. SQLite fails to read that one
  value.
