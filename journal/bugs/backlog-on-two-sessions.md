# Two machines that dialed each other sent a backlog twice

- **Found by:** the simulator (seeds 1206852 and 5003902).
- **Symptom:** The two copies shared one link, and a heal took up to 18 s against a budget of 14 s.
- **Cause:** Only a passive session waited for its sibling. Both are active while two hosts catch up, and during a
  change of upstream.
- **Fix:** With `SiblingDelay`, the later session waits until the peer has confirmed the backlog on the other, and then
  skips it as an assumption that the peer verifies. A receiver also selects only one session of a peer as a source.
- **Test:** `FailoverTest.hostsThatDialedEachOtherSendABacklogOnce`.
- **Cost:** The second session is caught up a confirmation later.
- **Failed attempt:** The first version also waited for a peer that had refused the commits, which then reported a stall
  (seed 18228 in `SimulationTest`).
