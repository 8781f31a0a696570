# `min` and `max` with a decimal rounded a column

- **Found by:** a model that tested the fix of decimal parameters independently.
- **Symptom:** `min(max(latitude, ?), ?)` rewrote values within the bounds.
- **Cause:** If every argument could be a decimal, all were cast to text.
- **Fix:** The first argument that is not constant stays unchanged, and the others take its type.
- **Test:** `DecimalAsNumberTest`.
- **Cost:** None.
