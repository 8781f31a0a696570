# A merge of two tables continued the wrong one

- **Found by:** A model that tested the fixes of migrations independently, on separate processes.
- **Symptom:** A migration copied `tasks` and `chores` into a new `tasks`. Offline writes to `tasks` left it, and an
  offline edit of `chores` overwrote an unrelated row.
- **Cause:** The first DROP of a source took the copy.
- **Fix:** The DROP is deferred if its copy has several sources, and is an ordinary one unless the copy gets this
  source's name.
- **Test:** `RebuildRecognitionTest#mergeOfTwoTablesContinuesTheOneWithItsName`.
- **Cost:** Dropping the other sources needs an admin.
