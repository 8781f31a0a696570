# A decimal compared as text after `lag`, `SELECT *` or USING

- **Found by:** a model that tested the fix of decimal parameters independently.
- **Symptom:** Comparisons silently selected the wrong rows.
- **Cause:** After the fix for lost digits, text was the default wherever the value could not be followed.
- **Fix:** Functions other than those for text get a number. So does a derived table, unless that would round the value,
  or drop a scale that the statement may store.
- **Test:** `DecimalAsNumberTest`.
- **Cost:** A value that stays text for that reason still compares as text through USING, `IN table`, or a `*`
  other than `SELECT * FROM` a common table expression.
