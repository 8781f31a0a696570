# A decimal equalled no number in the outermost DISTINCT or EXCEPT

- **Found by:** a model that tested the clients independently.
- **Symptom:** `SELECT DISTINCT coalesce(price, ?)` returned 5 twice.
- **Cause:** Returned values stayed text, because the rewrite could not tell a numeric column from a TEXT column.
- **Fix:** `DecimalScopes` resolves names through the schema and its views. Among values that are not all text, a
  decimal becomes a number, unless that would round it.
- **Test:** `DecimalAsNumberTest`, and `DecimalPropertyTest`, which compares 4,000 random queries with literals.
- **Cost:** There it loses its scale. An untyped column counts as numeric.
