# A peer that had asked for a proof was dialed ever less often

- **Found by:** the simulator (seed 5004432).
- **Symptom:** A heal took 20.7 s, because the only working link was not dialed for 16 s.
- **Cause:** A stream that the peer closed after its proof request counted as unanswered, like one to a member that has
  forgotten the group.
- **Fix:** Such a stream causes no backoff.
- **Test:** `FailoverTest.peerThatClosesStreamsAfterAProofRequestIsDialedWithoutBackoff`.
- **Cost:** A peer that keeps reloading the group gets up to one proof per second.
