# A demoted writer erased the only copy of a replicated write

- **Found by:** a model that tested membership independently.
- **Symptom:** Without hosts, an admin removed a lost phone and demoted the only other holder of its write. The row
  vanished, and a promotion did not restore it.
- **Cause:** A reader discarded every refused commit of another device, including those that it had confirmed as a
  writer.
- **Fix:** It keeps the items that precede its demotion in its own log, reports `WRITES_REFUSED`, refuses
  `forget(false)`, and delivers them as a writer.
- **Test:** `StatusClaimTest#writeSurvivesTheDemotionOfItsOnlyHolder`
- **Cost:** Until then the reader shows rows that other members lack, as with its own refused writes.
