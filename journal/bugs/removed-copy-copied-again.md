# A removed copy read new rows once its directory was copied again

- **Found by:** a model that tested the fixes independently.
- **Symptom:** The device was `REMOVED`, yet showed a row that an admin had written after the removal.
- **Cause:** The second restore gave it a third id, which no removal names. So it stored what a peer sent to the original's
  id, for which its fixed port answers.
- **Fix:** `CommitFilter` also refuses commits on a removed device if a removal names any of its keys, and another of
  them is still a member.
- **Test:** `FormerMemberTest`, with one and with two further restores.
- **Cost:** None. Modified software on such a copy can still read new rows; see the README's known issues.
- **Failed attempt:** Refusing while the device's own key link is unconfirmed missed a third restore, and kept a confirmed
  device from resuming (seed 9301094).
