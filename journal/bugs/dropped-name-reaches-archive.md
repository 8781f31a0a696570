# A dropped name reached an older table

- **Found by:** A model that tested migrations independently, on separate processes.
- **Symptom:** After `notes` was renamed to `archive`, created again and dropped, an old version's DELETE emptied
  `archive`.
- **Cause:** The search for the name's last owner skipped dropped tables.
- **Fix:** `SchemaHistory` records the order in which tables lose their names, by drops too.
- **Test:** `AppVersionTest#droppedNameDoesNotReachItsEarlierTable`.
- **Cost:** A stored override has a marker of its layout. An earlier file keeps its tables until the next `ensureSchema`
  or DDL migrates them.
