# A power loss just after a start or stop could count as a restore

- **Found by:** a model that checked a lead by tracing system calls. No power was cut.
- **Symptom:** `restore-record` was replaced, and its old marker deleted, without an fsync. An empty or outdated record counts as a restore.
- **Cause:** The flush was omitted because that error loses no data. But it changes the device's id and expires limited invitations.
- **Fix:** The record and its directory are flushed before the old marker is deleted.
- **Test:** `RestoreDetectorTest.stopFlushesTheReplacedRecord`.
- **Cost:** Two flushes per start and per stop.
