# Two devices can assign the same integer key

- **Found by:** the developers, who computed [the probability](../assigned-keys.md).
- **Symptom:** One row replaces the other, whose author gets an `OVERWRITTEN` conflict with its values.
- **Cause:** Offline devices choose among 2^63 keys without coordination.
- **Why it is open:** Disjoint ranges would have to be assigned in advance. But a cloned disk has its original's range,
  and must accept writes offline, so only randomness can separate the two. Other layouts trade the order of keys, or
  collisions under steady writes, against those of bursts. The manual promises the probability and the conflict.
- **Test:** `OpenLimitTest.rowThatLosesToAnEqualAssignedKeyIsListed`, and the marked `#rowsWithAssignedKeysBothSurvive`.
- **Cost:** None. `DEFAULT (uuid())` has 122 random bits.
