# ORDER BY lost its collation if the result had a decimal

- **Found by:** a model that reviewed the fixes of decimal parameters.
- **Symptom:** `ORDER BY alias COLLATE NOCASE` put `B` before `a`.
- **Cause:** The rewrite replaced the whole sort key by the result's expression.
- **Fix:** The new key keeps the COLLATE clause.
- **Test:** `DecimalAsNumberTest`.
- **Cost:** None.
