# An IN list with a decimal changed its other values

- **Found by:** a model that tested the clients independently.
- **Symptom:** `name IN (?, 'A')` ignored NOCASE, and `code IN (?, '7')` matched '007'. The property test also found that
  `HAVING sum(x) IN (?)` turned a sum of 2.0 into 2, and so its quotients into integers.
- **Cause:** The exact collation applied to the whole list, and SQLite applies the affinity of IN in place.
- **Fix:** Text elements get a list of their own. Outside of WHERE and ON, IN tests a copy of its operand.
- **Test:** `DecimalAsNumberTest`, and `DecimalPropertyTest`, which compares 4,000 random queries with literals.
- **Cost:** None.
