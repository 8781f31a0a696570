# A table WITHOUT ROWID ignored the default of its key

- **Found by:** a model that tested the clients independently.
- **Symptom:** `id INTEGER PRIMARY KEY DEFAULT 1` got an assigned key, whereas SQLite and commit c2f66d6c use the default.
- **Cause:** The fix that assigns a key despite a constant default also applied to these tables, whose option is not stored.
- **Fix:** The parser turns the default of such a key into an expression, which applies.
- **Test:** `AssignedKeyTest#keyOfATableWithoutRowidTakesItsConstantDefault`.
- **Cost:** The schema shows `coalesce(1, NULL)`. A table that is already stored gets its default back only through
  `ensureSchema`.
