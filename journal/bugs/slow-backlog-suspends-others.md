# A slow member's backlog delayed the writes of all others

- **Found by:** a model that tested joins and sync independently.
- **Symptom:** While one member uploaded 4 MB at 500 kbit/s, 20 KB of another took 53 s.
- **Cause:** `BacklogSources` suspended every other session for the whole transfer.
- **Fix:** A peer that has named no backlog waits at most 6 s.
- **Test:** `SlowMemberTest.backlogOfASlowMemberDoesNotDelayTheWritesOfOthers`.
- **Cost:** A transfer of over 6 s can cause more duplicates.
