# A member never read past the removal of a peer that was invited again

- **Found by:** the simulator, with seed 2058015; a model that tested the known issues diagnosed it on real processes.
- **Symptom:** Two members that could connect stayed apart without an error.
- **Cause:** The session closed at the peer's removal, before its new admission arrived, and nobody dials a removed
  device.
- **Fix:** A session whose own stream has delivered the removal stays open until that stream's end. It sends nothing
  meanwhile.
- **Test:** `FormerMemberTest.memberReadsPastThePeersRemovalToItsNewAdmission`
- **Cost:** None.
