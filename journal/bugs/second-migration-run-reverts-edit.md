# The same migration on two devices reverted an offline edit

- **Found by:** a model that tested the clients and migrations independently.
- **Symptom:** Both runs computed `status` from `done`, which one device had edited. The outdated result won with no
  conflict. An outdated filter deleted a row likewise.
- **Cause:** A result that equals the column's default was no write. A delete was not compared with dropped columns.
- **Fix:** A new column's value is ordered directly after the last update of its dropped input. If the editor's run has written
  none, the merge of the other's result lists the edit. A delete lists an unseen edit of a dropped column.
- **Test:** `MigratedValueTest#rebuildWithTheLaterInputWins`, `#defaultThatAnotherRunReplacesIsListed` and
  `#rowThatAnotherRunFiltersOutIsListed`.
- **Cost:** The edit is also listed if the other run has filled an unrelated column that this device's row lacked.
- **Failed attempt:** Writing such defaults gave conflicts for rows whose edits had long been synced, as a model that tested
  the fix showed (`#repeatedMigrationListsNoSyncedEdit`).
- **Still open:** If the editor's result equals the column's default, the older input wins, and the edit is only listed
  (`#rebuildWithTheLaterInputWinsIfItsResultIsTheDefault`, expected to fail).
