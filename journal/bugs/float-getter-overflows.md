# A getter returned Infinity for a large number

- **Found by:** a model that tested the clients independently.
- **Symptom:** 1e300 was read as an infinite `Float`.
- **Cause:** The conversion had no range check.
- **Fix:** It throws, as those to integers do.
- **Test:** `BoundValueTest#getterRefusesANumberBeyondTheRangeOfItsType`.
- **Cost:** None.
