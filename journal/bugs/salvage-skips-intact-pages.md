# A rebuild delivered part of a transaction whose pages were all intact

- **Found by:** a model that tested the operator's tools independently, with random damage.
- **Symptom:** After a lost write of the file's first page, the peers got three counter increments without their rows.
- **Cause:** SQLite ignores the pages beyond the header's count. The salvage of a table also stopped at the first damaged
  page of the table or of its key's index.
- **Fix:** An open without a WAL clears a count that is too low, and rebuilds the file. The salvage reads each table by
  row number, around its damaged pages.
- **Test:** `TableRepairTest.unsentWriteSurvivesAnOutdatedFirstPage`, `rowsOfLostCommitsSurviveADamagedIndexOfTheirTable`.
- **Cost:** None.
