# A joiner was caught up without a replicated write

- **Found by:** a model that tested the known issues independently.
- **Symptom:** The best-ranked host was cut off from the others, and a joiner that reached all three was caught up with
  an empty table.
- **Cause:** `caught_up` ignored that its only source reached no majority.
- **Fix:** The device then also waits for each other host that it reaches.
- **Test:** `StatusClaimTest#caughtUpJoinerHasEveryReplicatedWrite`
- **Cost:** While two of three hosts are silent, `caught_up` takes up to 4 s longer.
