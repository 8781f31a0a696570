# A counter merged past its CHECK without a conflict

- **Found by:** a model that tested SQL independently.
- **Symptom:** Two devices added 8 and 7 under `CHECK (used <= quota)` with a quota of 10, and nothing reported the 15.
- **Cause:** Each increment must count, so the CHECK cannot also hold; no merge rule can keep both promises.
- **Fix:** Every device lists the row as `CHECK_FAILED` until it is repaired.
- **Test:** `MergedConstraintTest.counterThatMergesPastItsCheckIsListedUntilRepaired`.
- **Cost:** A new kind of conflict, and one scan per such CHECK when conflicts are listed.
- **Alternatives:** Merging the counter as a plain value would discard increments, and a refusal would break existing
  schemas.
