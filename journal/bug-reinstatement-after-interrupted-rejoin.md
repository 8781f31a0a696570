# A confirmation opens the gate of an interrupted rejoin

- **Status:** Open.
- **Found by:** the simulator, with seed 8001518 on commit 865af5d7 (`NO_EARLY_ACKNOWLEDGEMENT`).
- **Symptom:** A removed device joined again, and its invitation was revoked between its admission and the end of the
  transfer. After an admin confirmed it, it was `WRITABLE` with its old rows, without those that its inviter held.
- **Cause:** The rejection returns the gate to `REMOVED`, so `ReinstatementProbe` asks about the old removal. A peer
  answers whenever it trusts the device, even if that removal stands and only the new admission is valid.
  `REINSTATE_DEVICE` then opens the gate without the checks of `Joiner`.
- **Fix:** None yet; two were considered, and neither was tried. Joining again after every rejection would keep a device
  whose removal is really void from writing until a donor answers. Withholding the answer would leave the confirmed
  device rejected. The answer should instead tell a void removal from a later admission, which must resume the join.
- **Test:** `RemovalNoticeTest.confirmationOfAnInterruptedRejoinOpensTheGateOnlyWithTheInvitersRows`, marked as expected
  to fail. `deviceConvergesAfterTheConfirmationOfAnInterruptedRejoin` shows that the device then catches up, and that
  its early write is delivered.
