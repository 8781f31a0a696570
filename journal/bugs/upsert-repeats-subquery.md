# A multi-row upsert evaluated an uncorrelated subquery for each row

- **Found by:** a model that reviewed the [fix of upserts](upsert-overwrites-wrong-row.md).
- **Symptom:** `DO UPDATE SET rank = (SELECT max(rank) + 1 ...)` stored 3 and 4. SQLite and the previous release store 3 twice.
- **Cause:** That fix runs one statement per row.
- **Fix:** An upsert with a subquery first runs as one statement, whose trigger verifies each row's lookup. It is rolled
  back and runs per row only if a lookup is outdated.
- **Test:** `UpsertTest.uncorrelatedSubqueryOfAnUpsertRunsOnce`, `rowsOfAnUpsertWithASubqueryFindEachOther`.
- **Cost:** Such an upsert can run twice.
- **Limits:** The subquery still runs per row in the cases that [the manual](../../docs/sql.md#unique) lists.
- **Alternatives:** A function that remembers the result would lose its affinity, and cannot serve `IN`. A temporary
  table would lose its JSON subtype, so `json_array((SELECT json_object()))` would contain a string.
