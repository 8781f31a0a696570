# `erased_before` stayed null for a retention period after a purge

- **Found by:** a fault test with real processes, on two restored devices. A device that was offline during the purge shows it too.
- **Symptom:** Every machine had erased, and that device reported no erasure.
- **Cause:** It had ended the purge with a later checkpoint than the hosts, and waited for their files to reach that one's time. To them it was an ordinary checkpoint.
- **Fix:** Hosts report a digest of the purges that their files cover. The purge's own time would not do, because [a concurrent checkpoint](purge-reported-early.md) can be later.
- **Test:** `CompactionTest.deviceThatErasesBelowALaterCheckpointThanTheHostsReportsThePurge`.
- **Cost:** 34 bytes per report.
