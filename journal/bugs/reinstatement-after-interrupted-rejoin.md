# A confirmation opens the gate of an interrupted rejoin

- **Found by:** the simulator, with seed 8001518 on commit 865af5d7 (`NO_EARLY_ACKNOWLEDGEMENT`).
- **Symptom:** A removed device joined again, and its invitation was revoked between its admission and the end of the
  transfer. After an admin confirmed it, it was `WRITABLE` with its old rows, without those that its inviter held.
- **Cause:** The rejection returns the gate to `REMOVED`, so `ReinstatementProbe` asks about the old removal. A peer
  answers whenever it trusts the device, even if that removal stands and only the new admission is valid.
  `REINSTATE_DEVICE` then opens the gate without the checks of `Joiner`.
  A device that had left returned to `SYNCED` instead, and was writable as soon as its log showed a role. One that was removed
  by name took the answer for a void removal, and stayed removed.
- **Fix:** The gate stores the grants that the device had before the join. If it is a member only through a later one, it
  joins again, so only `Joiner` opens the gate. A device refuses writes for as long as its join counts as rejected.
- **Test:** `InterruptedRejoinTest`, `RemovalNoticeTest.confirmationOfAnInterruptedRejoinOpensTheGateOnlyWithTheInvitersRows`.
- **Cost:** One field in the gate's record and two in the probe. The confirmed device needs one of its invitation's donors.
- **Alternatives:** Joining again after every rejection would keep a device whose removal is void from writing until a
  donor answers. Withholding the answer would leave the confirmed device rejected.
