# An empty host counted as refilled

- **Found by:** a model that tested the operator's procedures independently.
- **Symptom:** A host that reached no other host reported no pending repair with 0 of 5 groups, and `fleet status`
  exited with 0.
- **Cause:** Only reachable hosts had to be compared.
- **Fix:** A host is pending until it has the summaries of every listed host, and has ended its own scan, which finds
  the groups to hand over.
- **Test:** `SettlementTest`.
- **Cost:** `dundb_groups_pending_repair` is at least 1 on every host while a listed host is down.
