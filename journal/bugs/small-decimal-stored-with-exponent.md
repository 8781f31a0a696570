# A TEXT column stored the decimal 0.00001 as 1.0e-05

- **Found by:** a model that tested the clients independently.
- **Symptom:** That happened after a UNION or DISTINCT with numbers. Commit c2f66d6c stored `0.00001`.
- **Cause:** The parameter became a REAL for the comparison, and SQLite formats a REAL below 0.0001, or from 10^15, with
  an exponent.
- **Fix:** Such a decimal stays text if the statement stores or reads it as text, like one of 16 digits.
- **Test:** `DecimalParameterTest.storesEveryDigitOfADecimalThatIsExactAsAReal`.
- **Cost:** As on c2f66d6c, it equals no REAL in that statement's set operations or DISTINCT.
