# A rebuild's result for a later edit lost, if it was the default

- **Found by:** the developers, by reasoning.
- **Symptom:** Two devices ran one rebuild offline, and the result of the older input won. An edit of one run's result also gave the other device a conflict for a value that nobody had written.
- **Cause:** A result that the row already showed as its default was not written. A result was not told apart from an edit.
- **Fix:** A result is written if its dropped input has an update. A result, which has the salt after its rebuild's, is not listed if another run has read its input.
  A former default also passes through the copy's casts now; before, a row without a value got the new default.
- **Test:** `MigratedValueTest`.
- **Cost:** One more value for each such row.
- **Wrong guess:** That a timestamp 1 ms after the input identifies a result. Two quick updates have such timestamps too.
