# A decimal with an exponent became its first digit

- **Found by:** a model that tested the clients independently.
- **Symptom:** `CAST(? AS INTEGER)`, `%` and `printf('%d')` read 1E+3 as 1.
- **Cause:** The placeholder stayed text by default, and SQLite's conversion to an integer stops at the `E`.
- **Fix:** It is a number by default. A text function gets it without the exponent. Binding that form everywhere would
  change the text of stored keys.
- **Test:** `DecimalAsNumberTest`, and `DecimalPropertyTest`, which compares 4,000 random queries with literals.
- **Cost:** None.
