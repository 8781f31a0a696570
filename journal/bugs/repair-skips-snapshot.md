# Repair never copied a missing snapshot

- **Found by:** a model that tested the operator's procedures independently.
- **Symptom:** A host that stopped between an invitation and its snapshot counted as repaired, and parked the join.
  Refills then spread the omission to all hosts.
- **Cause:** The digest that hosts compare covered only the entries.
- **Fix:** The digest ends with the snapshot's weight. The scrubber adds it to stored digests of earlier releases.
- **Test:** `RepairTest`.
- **Cost:** 8 bytes per summary. After an upgrade, a group with a snapshot is synced once per scan until its hosts'
  digests have the same form.
