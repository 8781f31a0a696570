# Three slow joiners blocked a sole donor

- **Found by:** a model that tested joins and snapshots independently.
- **Symptom:** A fourth joiner on a fast link had 0 bytes after 60 s.
- **Cause:** `JoinTransfers` took any three long transfers for a full uplink.
- **Fix:** Once all transfers have run for 5 s and use less than half of the estimated uplink, the donor starts another,
  up to 16.
  It waits if one is about to end: without that rule, 30 joiners of a slow founder took over 30 s.
- **Test:** `SlowMemberTest.slowJoinersDoNotBlockAFastOne`.
- **Cost:** A donor with an uplink below 2.5 Mbit/s runs more long transfers at once, so the first of them ends later.
