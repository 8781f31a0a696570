# A demoted holder discarded a replicated write

- **Found by:** `StatusClaimTest#writeSurvivesTheDemotionOfItsOnlyHolder`, once both ends pushed in their first flight.
- **Symptom:** A writer held the only copy of a removed author's write. It received its demotion and the peer's refusal of that write
  before one store commit, and discarded the write.
- **Cause:** `EntryLog.readControlItems` scanned the store, which omits uncommitted records. The replay that finds the device's last
  position as a writer therefore saw no record after its admission, and returned 0.
- **Fix:** The method also returns the control records since the last commit, for all of its callers.
- **Test:** That test, and `EntryLogTest`.
- **Cost:** One read for each uncommitted item.
