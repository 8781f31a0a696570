# DROP COLUMN reordered an old app version's columns

- **Found by:** A model that tested migrations independently, on separate processes.
- **Symptom:** An INSERT without a column list exchanged two values.
- **Cause:** A restored column was appended. A rebuild could reorder columns too.
- **Fix:** A migrated table shows its declared columns first, in their declared order.
- **Test:** `AppVersionTest#oldVersionKeepsItsColumnOrder`.
- **Cost:** One local copy of such a table. A stored override has a marker of its layout. An earlier file keeps its
  tables until the next `ensureSchema` or DDL migrates them.
