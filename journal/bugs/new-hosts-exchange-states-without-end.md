# Two hosts sent each other their state without end

- **Found by:** the simulator, seed 39320004 of commit 1ec5ed47, as `QUIESCENCE`.
- **Symptom:** After a change of the host list, two hosts exchanged 143 KB of equal `SessionState` messages in 6 s.
- **Cause:** A host owes a device the fleet's time if its first state lacked it, and never sends that time to a host. A peer that became a host of the group in between
  was owed an update that no state could settle. If both ends were in that position, each state caused a pass, and so the next one.
- **Fix:** No update is owed to a host.
- **Test:** `FleetTimeExchangeTest#peerThatBecomesAHostBeforeTheTimeIsKnownIsOwedNoUpdate`. The seed passes with the fix on its own commit.
- **Cost:** None.
