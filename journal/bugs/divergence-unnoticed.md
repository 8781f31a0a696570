# Members of a small group never noticed that their rows differed

- **Found by:** the developers, who documented it.
- **Symptom:** A wrong row with a valid checksum stayed until the next snapshot, which a group below 16 KiB never builds.
- **Cause:** Only a snapshot's author announced table digests.
- **Fix:** A connected writer also announces them for commits that no announcement has covered, at most once an hour.
- **Test:** `TableRepairTest.divergedTablesOfASmallGroupAreRebuilt`.
- **Cost:** After an hour with a commit, each connected device reads its rows in the background, and writers twice.
- **Limits:** A comparison needs a writer that has run for an hour, and two connected devices with the same commits for 10 s.
