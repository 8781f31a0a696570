# An interrupted join started again after each new snapshot

- **Found by:** a model that tested joins and snapshots independently.
- **Symptom:** A join of 6 MB in runs of 8 s had not ended after 29 MB.
- **Cause:** The donor kept the snapshot of one interrupted join, and only in memory, so an unload or a restart released
  it.
- **Fix:** A snapshot's stored state lists the joiners whose transfer was long or interrupted, until each has finished.
  The donor keeps two such replaced snapshots, for 24-48 hours after the latest attempt.
- **Test:** `SlowMemberTest.joinInShortRunsEndsAlthoughTheSnapshotIsReplaced`.
- **Cost:** Disk space for up to two more snapshots, and two small records per long join.
