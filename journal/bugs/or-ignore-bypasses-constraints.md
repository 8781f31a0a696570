# OR IGNORE with a trigger bypassed constraints

- **Found by:** a model that tested SQL independently.
- **Symptom:** A negative quantity passed its CHECK, and a cascade left an orphan.
- **Cause:** The set of unchanged, and so exempt, columns outlived a row that a trigger's UPDATE had skipped. SQLite
  applies the outer OR clause to the triggers that implement actions.
- **Fix:** Each `WriteFrame` has its own set. After an ON UPDATE action the former key is checked, and an action cannot
  take another child's primary key.
- **Test:** `NestedWriteTest.rowThatATriggerSkipsExemptsNoOtherRowFromItsConstraints` and
  `cascadeInheritsNoConflictPolicy`.
- **Cost:** Two lookups per changed referenced key.
