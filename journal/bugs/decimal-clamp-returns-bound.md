# A clamp of a decimal returned its bound

- **Found by:** a model that tested the clients independently.
- **Symptom:** `min(max(?, 0), 100)` stored 100 for 25.
- **Cause:** The inner call returned text, which SQLite orders after the number 100.
- **Fix:** `DecimalExtremumFunction` compares numbers and their texts by value. Two earlier fixes converted the
  arguments to one type in SQL, and each missed a combination.
- **Test:** `DecimalAsNumberTest`, and `DecimalPropertyTest`, which compares 4,000 random queries with literals.
- **Cost:** A call into Java for each row.
