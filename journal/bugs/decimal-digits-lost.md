# A decimal lost digits on its way into a TEXT column

- **Found by:** a model that tested the clients independently.
- **Symptom:** Through a row value, `iif`, `CAST(? AS TEXT)`, a common table expression or a subquery,
  1234567.123456789012345670 was stored as 1234567.12345679.
- **Cause:** Every placeholder was cast to a number unless its neighbouring tokens showed that it was stored.
- **Fix:** A decimal stays text, and is converted only within the comparisons that it reaches.
- **Test:** `DecimalParameterTest#storesEveryDigitAndTheScale`.
- **Cost:** Such expressions return the decimal as text. Arithmetic reads it like a literal, so `7 / ?` with 2.00 is 3.5
  instead of 3.
