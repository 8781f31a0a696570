# In a set operation, a decimal did not equal its text from an expression

- **Found by:** a model that tested the fixes of decimal parameters independently.
- **Symptom:** `SELECT coalesce(code, 0) FROM items INTERSECT SELECT ?` missed a value of the TEXT column `code`.
- **Cause:** The decimal became a number whenever the other side could return any number.
- **Fix:** `DecimalFlow` tracks constants, also through window functions. Among TEXT values and constants, a decimal
  becomes a number only if a constant has its absolute value.
- **Test:** `DecimalParameterTest.setOperationFindsTheTextThatAnExpressionReturns`.
- **Cost:** None.
- **Limits:** The type is chosen before the statement runs, so the decimal still misses text from JSON or from an
  expression that can also return a numeric column. A marked test shows this.
