# A rebuild misread a copied column and hid its offline values

- **Found by:** A model that tested migrations independently, on separate processes.
- **Symptom:** With `title name`, `(a)`, `CAST(a AS TEXT)` or a later UPDATE, an offline row had NULL in the renamed
  column. A new surrogate key and `SELECT count(*)` counted as rebuilds, so offline rows appeared without their values.
- **Cause:** Only a bare name counted as a column, and any omitted integer key was copied.
- **Fix:** `CopyTerm` recognizes aliases, parentheses, CAST, COLLATE and `coalesce`, also in an UPDATE by key. SQLite
  decides whether a query aggregates. A key that becomes an ordinary column ends the history. The offline inputs of any other
  expression [become conflicts](conversion-hides-offline-values.md).
- **Test:** `RebuildRecognitionTest#renamedColumnKeepsConcurrentValues`, `#rowsWithNewKeysDoNotContinueTheSource` and
  `#valueThatMissesAConversionIsListedOnce`.
- **Cost:** A new surrogate key needs an
  admin, as any DROP does.
- **Rejected:** Continuing the input of any expression would show 90 minutes as 90 hours, and give old app versions the
  converted values.
