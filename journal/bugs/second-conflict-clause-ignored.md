# Only the first ON CONFLICT clause applied to UNIQUE

- **Found by:** a model that tested SQL independently.
- **Symptom:** An upsert with two clauses failed, or with OR REPLACE deleted the row that it should keep.
- **Cause:** The parser read one clause.
- **Fix:** Each clause becomes a statement of the `InsertPlan`, and the first whose target conflicts writes the row.
- **Test:** `UpsertTest.eachRowTakesTheFirstClauseWithWhichItConflicts`.
- **Cost:** One execution per row and clause, on a table with a unique key.
