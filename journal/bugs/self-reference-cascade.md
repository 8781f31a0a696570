# A cascade fired wrong triggers, and deleted a REPLACE's own row

- **Found by:** a model that tested SQL independently.
- **Symptom:** In a table that references itself, `UPDATE OF title` fired for a child whose reference changed. A REPLACE
  that displaced its own parent left the table empty.
- **Cause:** An action counted as part of the outer statement, and REPLACE deleted after it had inserted.
- **Fix:** An action has its own `WriteFrame`. An INSERT deletes the displaced rows first, and an UPDATE fails if a
  cascade has deleted its row.
- **Test:** `NestedWriteTest.cascadeFiresNoTriggerForAColumnOfTheOuterUpdate` and `replaceNeverDeletesItsOwnRow`.
- **Cost:** Two more function calls per action. As in SQLite, a REPLACE without a column list now runs the ON DELETE
  actions of a displaced unique value.
