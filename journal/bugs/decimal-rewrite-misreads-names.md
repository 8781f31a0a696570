# The decimal rewrite misread window frames and column names

- **Found by:** a model that tested the fix of decimal parameters independently.
- **Symptom:** `RANGE BETWEEN ? PRECEDING` failed, and `? AS code` made a table's `code = '7'` match '007'.
- **Cause:** A frame was parsed as a comparison, and one set of names served all scopes.
- **Fix:** Frames get numbers. `DecimalScopes` follows a name only where a subquery can supply it.
- **Test:** `DecimalAsNumberTest`.
- **Cost:** None.
