# A copy of an erased reference kept a group without hosts unreplicated

- **Found by:** the simulator.
- **Symptom:** With three writers, a device that had copied a reference after its purge reported `ATTACHMENT_UNAVAILABLE` until the row was deleted.
- **Cause:** Each receiver answered "absent", since it could not speak for the other writers, and nobody combined the answers.
- **Fix:** The sender counts the attachment as erased once every writer lacks it and one has erased it.
- **Test:** `AttachmentsTest.copyOfAPurgedReferenceIsReplicatedOnceEveryWriterHasAnswered`.
- **Cost:** It waits for every writer.
