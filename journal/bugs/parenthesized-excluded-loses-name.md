# `(excluded.n)` in a derived table lost its name

- **Found by:** a model that tested the fixes of migrations and upserts independently.
- **Symptom:** `SET n = (SELECT n FROM (SELECT (excluded.n)))` kept the old value, as it did with COLLATE or beside `*`.
- **Cause:** The reference was replaced by its conversion, but `ResultAliases` named only a bare one, and not always beside `*`.
- **Fix:** It skips parentheses and collations. If a result cannot keep its name, the upsert is not rewritten.
- **Test:** `UpsertTest#excludedValueOfTheDeclaredTypeBehavesAsInSqlite`.
- **Cost:** In such an upsert, `excluded` has the bound values for a conflict of the rowid, as in SQLite.
