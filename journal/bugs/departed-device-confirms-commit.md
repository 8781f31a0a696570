# Two devices that had both left forgot the only copies of a write

- **Found by:** simulator seed 40327, on commit 350da6ba.
- **Symptom:** Without hosts, an author wrote and left offline. It then reached only another writer that had left offline too. Both
  passed `forget(false)`, and no member got the write.
- **Cause:** The holder confirmed the commit before it had sent its own departure, so the author counted a writer's copy. The holder
  keeps only what it stored as a writer. Its notice of the author's removal also ended the author's delivery.
- **Fix:** A device that has left confirms no commit, neither in a batch nor by its cursor, and sends no notice of a removal.
- **Wrong guess:** Withholding the batch's confirmation seemed enough, but the notice lists the held commits and so confirmed them again.
  Without that list the author kept its copy, but the seed still failed, because the notice had closed its gate.
- **Test:** `ForgetRefusalTest#writeSurvivesIfItsAuthorMeetsOnlyADeviceThatHasAlsoLeft`, of which two cases failed.
- **Remains:** A holder of commit 42a1f311 still confirms such a commit.
