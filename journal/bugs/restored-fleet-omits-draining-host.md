# A restored fleet directory omitted a replaced host

- **Found by:** a model that tested the operator's tools independently.
- **Symptom:** After the documented restore of the directory, `fleet status` exited with 0 while a replaced sole host still
  had the only hosted copy.
- **Cause:** The restore replaces `fleet.json` by a host's newer list, and the archive did not yet hold the backup's list.
- **Fix:** The list in `client.json` counts as archived, and the next change archives it.
- **Test:** `FleetDirectoryTest.restoredDirectoryKnowsTheHostsOfItsBackup`.
- **Cost:** `fleet status` also reads `client.json`. No file in such a directory names a host that was both added and
  removed after the backup.
