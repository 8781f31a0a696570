# A decimal in `coalesce` or CASE became a JSON string

- **Found by:** a model that tested the fix of decimal parameters independently.
- **Symptom:** `json_set` stored "9.5" instead of 9.5.
- **Cause:** Only a bare placeholder was converted.
- **Fix:** Any other argument that can be a decimal becomes a number.
- **Test:** `DecimalAsNumberTest`.
- **Cost:** Only a bare placeholder keeps more than 15 digits in JSON.
