# ORDER BY an alias sorted by the table's column

- **Found by:** a model that tested the clients independently.
- **Symptom:** `coalesce(sum(amount), ?) AS amount ... ORDER BY amount` had the wrong order.
- **Cause:** The rewrite put the alias into an expression, in which SQLite prefers a column of that name.
- **Fix:** The sort key is the result's own expression, converted to a number.
- **Test:** `DecimalAsNumberTest`, and `DecimalPropertyTest`, which compares 4,000 random queries with literals.
- **Cost:** SQLite evaluates that expression up to four times.
