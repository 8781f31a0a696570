# A decimal compared as text after `lag`, `SELECT *` or USING

- **Found by:** a model that tested the fix of decimal parameters independently.
- **Symptom:** Comparisons silently selected the wrong rows.
- **Cause:** After the fix for lost digits, text was the default wherever the value could not be followed.
- **Fix:** A number is the default. `DecimalClauses` follows a value through stars, USING, NATURAL and column positions.
  A first fix made every decimal of a derived table a number unless that changed its digits, and missed those others.
- **Test:** `DecimalAsNumberTest`.
- **Cost:** A join column of USING loses its scale. A value that no 64-bit number represents joins only equal text.
