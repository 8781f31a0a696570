# The same migration on two devices reverted an offline edit

- **Found by:** a model that tested the clients and migrations independently.
- **Symptom:** Both runs computed `status` from `done`, which one device had edited. The outdated result won with no
  conflict. An outdated filter deleted a row likewise.
- **Cause:** A result that equals the column's default was no write. A delete was not compared with dropped columns.
- **Fix:** A rebuild always writes a value whose dropped input was updated, in a new column directly after that update.
  A DROP COLUMN after an UPDATE stores such defaults at the lowest version, so that their loss is listed. A delete lists
  an unseen edit of a dropped column.
- **Test:** `MigratedValueTest#rebuildWithTheLaterInputWins`, `#defaultThatAnotherRunOfAnUpdateReplacesIsListed` and
  `#rowThatAnotherRunFiltersOutIsListed`.
- **Cost:** One more value per edited row and computed column, and one more scan in such a DROP COLUMN.
