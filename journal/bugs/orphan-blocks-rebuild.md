# A merged orphan under a deferred foreign key blocked a rebuild

- **Found by:** A model that tested migrations independently, on separate processes.
- **Symptom:** The rebuild failed with `FOREIGN KEY constraint failed`.
- **Cause:** Only a failure of the copy statement itself was exempt.
- **Fix:** If the source has orphans, the deferred checks of its copy are discarded.
- **Test:** `RebuildRecognitionTest#mergedOrphanOfADeferredKeyDoesNotFailTheCopy`.
- **Cost:** One query per foreign key of a copy's source.
