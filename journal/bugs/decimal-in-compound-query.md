# A decimal equalled no number in EXCEPT, UNION or DISTINCT

- **Found by:** a model that tested the fix of decimal parameters independently.
- **Symptom:** A DELETE of the ids outside a bound list deleted every row.
- **Cause:** The fix for lost digits left decimals as text, and these clauses compare without affinity.
- **Fix:** `DecimalCasts` makes such a decimal a number, unless that would round it.
- **Test:** `DecimalAsNumberTest`.
- **Cost:** There it loses its scale.
