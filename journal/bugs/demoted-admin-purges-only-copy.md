# A demoted admin's purge lost another writer's commit

- **Found by:** a directed test on real processes.
- **Symptom:** without hosts, a `replicated` write never reached the founder. Its author was destroyed, and its other holder had purged without knowing of its own demotion.
- **Cause:** a reader can forward a writer's signed commit, but not a checkpoint in its place.
- **Fix:** without hosts, a purge skips the retention period only once the most senior admin has built or certified the checkpoint, and so holds its commits.
  The same loss remains after a whole retention period; see the known issues.
- **Test:** `CompactionTest`.
