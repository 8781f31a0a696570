# A decimal of 16 or 17 digits was stored rounded in a TEXT column

- **Found by:** a model that tested the fixes of decimal parameters independently.
- **Symptom:** After UNION, DISTINCT or USING, 12345678901234.56 was stored as `12345678901234.6`.
- **Cause:** A decimal that a REAL represents became a number there, but SQLite converts a REAL to text with 15 digits.
- **Fix:** The rewrite resolves the target columns of a write. Such a decimal stays text if it reaches a TEXT column, a
  CAST to text or a text function.
- **Test:** `DecimalParameterTest.storesEveryDigitOfADecimalThatIsExactAsAReal`.
- **Cost:** In such a statement, a set operation does not match that decimal with a REAL. A marked test shows this.
