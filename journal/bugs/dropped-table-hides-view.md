# A dropped table hid the view that took its name

- **Found by:** A model that tested migrations independently, on separate processes.
- **Symptom:** After a table was replaced by a view, an offline insert made queries of the view return the dropped
  table's row.
- **Cause:** Every visible table won its name against a view.
- **Fix:** A dropped table gets a suffix, unless the device still declares it. Opening a file renames such a table and
  creates the view.
- **Test:** `ConcurrentMigrationTest#droppedTableYieldsItsNameToAView`.
- **Cost:** Opening a group with a migration or a dropped table compares its views and indexes with the catalog.
