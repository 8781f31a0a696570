# A rebuild's computed value beat a concurrent edit

- **Found by:** A model that tested migrations independently, on separate processes.
- **Symptom:** `coalesce(note, '')` overwrote an offline note if another computed column of the row had a later edit.
- **Cause:** All changed cells of a row shared one version, above the highest of them.
- **Fix:** Each cell gets the successor of its own version. Only the columns of one CHECK share a version.
- **Test:** `RebuildRecognitionTest#computedValueLosesAlthoughAnotherColumnIsNewer`.
- **Cost:** None.
