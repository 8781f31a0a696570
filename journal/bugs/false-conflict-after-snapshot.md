# A knowingly overwritten value was listed as a conflict

- **Found by:** a model that tested sync independently.
- **Symptom:** A member listed `OVERWRITTEN` although no writes were concurrent.
- **Cause:** An old commit reached a device after the snapshot that contained it. Its values counted as lost, and the
  next snapshot passed that on.
- **Fix:** A commit that an earlier snapshot may contain records no loss of its own values.
- **Test:** `LogApplierTest.commitThatArrivesAfterASnapshotOfItsSuccessorIsCovered`,
  `LostValueTest.commitThatASnapshotContainedRecordsNoLoss`.
- **Cost:** None.
