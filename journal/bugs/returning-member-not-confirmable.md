# A returning member could not be confirmed

- **Found by:** a model that tested membership independently, on real processes.
- **Symptom:** A device that had once left, and rejoined concurrently with a removal, was `REMOVED` without an error and
  was not listed.
- **Cause:** A former member's unconfirmed grant gives no role, and only key links were listed as confirmable without
  one.
- **Fix:** Such grants are listed and confirmed like key links.
- **Test:** `FormerMemberTest.returningMemberIsListedAsUnconfirmed`
- **Cost:** None.
