# A comparison with a decimal rounded the column

Found by a model that tested the clients independently. A DELETE by one 20-digit BigInteger deleted 100 rows, and `price IN
(?)` with 5 missed the text 5.00.

**Cause.** `CAST(? AS NUMERIC)` gives the comparison numeric affinity, which rounds the text of the other operand to a REAL.
IN ignores that affinity.

**Fix.** `ColumnComparison` compares text through a collation of exact decimals, after a rounded comparison that an index of
a numeric column can serve. The collation alone would disable those indexes. An integer beyond 64 bits is no longer cast in
any equality. An operand that is an expression is still rounded, which is a known issue.

**Test.** `DecimalParameterTest`.

**Cost.** An equality between a TEXT column and a decimal of over 15 digits scans the table, as one with fewer digits already
did.
