# A demoted admin's purge lost another writer's commit

- **Found by:** a directed test on real processes.
- **Symptom:** without hosts, a `replicated` write never reached the founder. Its author was destroyed, and its other holder had purged without knowing of its own demotion.
- **Cause:** a reader can forward a writer's signed commit, but not a checkpoint in its place.
- **Fix:** without hosts, nothing is erased until the most senior admin has built or certified the checkpoint, and so holds its commits.
  The first fix applied that only to purges, and the same loss remained after a whole retention period. A second writer's certificate is no proof, because both can have been demoted.
- **Cost:** a group without hosts whose most senior admin never syncs again keeps its whole log.
- **Test:** `HostlessCompactionTest`.
