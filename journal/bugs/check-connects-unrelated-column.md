# A keyword in a CHECK connected an unrelated column

- **Found by:** a model that tested SQL independently.
- **Symptom:** With `CHECK (CAST(pin AS TEXT) <> '')`, an update of `pin` reverted a concurrent edit of the column
  `text`.
- **Cause:** Every identifier of a CHECK counted as a column.
- **Fix:** Only operands connect columns. The parser is unchanged, because its result determines stored definitions.
- **Test:** `MergedConstraintTest.keywordInACheckConnectsNoColumn`.
- **Cost:** None.
