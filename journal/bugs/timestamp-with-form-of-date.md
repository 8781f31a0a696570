# A Timestamp of 10:30 UTC reads as a Date

- **Found by:** a model that tested the clients independently.
- **Symptom:** A date getter returns its day in UTC, which is not the local day west of UTC-10:30 or from UTC+13:30 on.
- **Cause:** In UTC+14, the `Date` of January 7 and the `Timestamp` of January 8, 00:30 are the same integer.
- **Fix:** None is possible. Both forms are released and documented, and any column can hold either, so one stored value
  would need two results. The `Date` wins, because each value must read back as its own type. The manual states the rule.
- **Test:** `BoundValueTest#timestampWithTheStoredFormOfADateReadsAsThatDate`.
- **Cost:** None.
- **Alternatives:** Every other integer is a `Timestamp` too, and a form that is no integer would not equal the stored dates.
