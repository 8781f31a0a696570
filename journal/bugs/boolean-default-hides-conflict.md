# DEFAULT TRUE hid the conflict of any nonzero value

- **Found by:** a model that tested the fixes of conflicts independently.
- **Symptom:** An INSERT OR IGNORE of 3 lost a merge, and was not listed.
- **Cause:** The comparison with the default became SQLite's truth test `IS TRUE`.
- **Fix:** The default is evaluated in a subquery.
- **Test:** `ConflictValueTest.nonzeroValueDoesNotEqualTheDefaultTrue`.
- **Cost:** None.
