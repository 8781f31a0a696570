# After a stall, a dead session stayed in use for 12 s

- **Found by:** the simulator, with seed 9007342 on commit 8da2adb3 (`TIMELY_CONVERGENCE`).
- **Symptom:** Two devices at 450 ms needed 13.5 s to converge, although they had two working sessions.
- **Cause:** A stalled connection delivered acknowledgements 5.6 s late, when their sender had already ended that session. The
  receiver took this for the round trip, so its two timeouts took 6.3 s each, and it sent its backlog only there.
- **Fix:** Of an interval without any acknowledgement, at most 2.5 s count toward a round trip.
- **Test:** `LivenessTest.acknowledgementThatAStallDelayedDoesNotPostponeTheNextSuspicion`.
- **Cost:** A path that stalls repeatedly is suspected each time.
