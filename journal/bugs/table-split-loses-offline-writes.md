# A migration that split a table lost offline writes

- **Found by:** A model that tested migrations independently, on separate processes.
- **Symptom:** `contacts` was rebuilt without the columns that moved to `addresses`. An offline member's names, inserts
  and deletes missed `contacts`.
- **Cause:** The copy with the most columns continued the history.
- **Fix:** `PendingRebuilds` chooses the copy that gets the source's name, and defers the DROP until a statement decides
  that or could notice it. The commit refuses a choice that the final names contradict.
- **Test:** `RebuildRecognitionTest#splitContinuesInTheCopyWithTheSourceName` and
  `#rebuildThatWouldHideConcurrentValuesIsRefused`.
- **Cost:** A split in which no copy gets the source's name is refused. Concurrent writes do not reach the other copies.
