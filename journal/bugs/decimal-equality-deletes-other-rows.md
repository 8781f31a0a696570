# A comparison with a decimal rounded the other operand

- **Found by:** a model that tested the clients independently.
- **Symptom:** A DELETE by one 20-digit BigInteger deleted 100 rows, and `price IN (?)` with 5 missed the text 5.00.
- **Cause:** `CAST(? AS NUMERIC)` gives the comparison numeric affinity, which rounds the text of the other operand to a
  REAL. IN ignores that affinity.
- **Fix:** `DecimalComparisons` compares text through a collation of exact decimals, after a rounded comparison that an
  index of a numeric column can serve. `DecimalPlaceholders` parses expressions to find both operands.
- **Test:** `DecimalParameterTest`, which also compares 1,000 random conditions with their integer equivalents.
- **Cost:** An equality between a TEXT column and a decimal scans the table, as does a comparison with an expression.
  The other operand is evaluated twice. A statement with a decimal may nest 250 levels.
- **Alternatives:** The collation alone disables the indexes of numeric columns. A first fix recognized only plain
  columns, and still rounded expressions and row values.
