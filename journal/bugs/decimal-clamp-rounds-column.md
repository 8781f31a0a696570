# `min` and `max` with a decimal rounded a column

- **Found by:** a model that tested the fix of decimal parameters independently.
- **Symptom:** `min(max(latitude, ?), ?)` rewrote values within the bounds.
- **Cause:** If every argument could be a decimal, all were cast to text.
- **Fix:** `DecimalExtremumFunction` returns the selected argument unchanged.
- **Test:** `DecimalAsNumberTest`.
- **Cost:** None.
