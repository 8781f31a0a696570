# A rebuild's new default changed an offline member's rows

- **Found by:** a model that tested the clients and migrations independently.
- **Symptom:** A row from before ADD COLUMN showed 0, and after the sync 1.
- **Cause:** A row without a value showed the present default. The rebuild stored the former one only in the rows that
  it held.
- **Fix:** The rebuild records the former default in the catalog (`AbsentValues`), and writes no row for it.
- **Test:** `MigratedValueTest#changedDefaultChangesNoExistingRow`.
- **Cost:** One more schema change.
- **Rejected:** Always showing the first default would change rows of groups that have already run such a rebuild.
