# The inspector cut a conflict's lost BLOB

- **Found by:** a model that tested the inspector in a browser.
- **Symptom:** Only 32 bytes of the only copy could be read before it was dismissed.
- **Cause:** Conflicts used the preview of query results.
- **Fix:** They show 1,024 bytes, and link to the whole value.
- **Test:** `InspectorTest#conflictShowsItsLostValuesUntilDismissed`.
- **Cost:** None.
