# A host with a hung disk kept `caught_up` false

- **Found by:** a model that tested the fixes independently.
- **Symptom:** Rows arrived through the other hosts, but `dundb sync` timed out.
- **Cause:** The blocked session kept its active route, and so remained a source.
- **Fix:** A blocked peer is a source only while no other exists.
- **Test:** `BlockedPeerTest#devicesLeaveAHostWhoseDiskHangs`
- **Cost:** `caught_up` does not cover what only a blocked peer holds.
