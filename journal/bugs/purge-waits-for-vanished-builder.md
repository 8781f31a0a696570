# A purge waited up to a minute for another writer's proposal

- **Found by:** a fault test without hosts, in which the first purge took 31 and 54 s. Those runs were not kept; a directed test shows this cause, which fits both times.
- **Symptom:** The admin built no checkpoint.
- **Cause:** No writer proposes while the snapshot of a proposal of the last 60 s is on its way, and its builder had vanished.
- **Fix:** The author of a purge does not wait, since no earlier proposal covers it.
- **Test:** `HostlessCompactionTest.purgeDoesNotWaitForTheSnapshotOfAVanishedBuilder`.
- **Cost:** None.
