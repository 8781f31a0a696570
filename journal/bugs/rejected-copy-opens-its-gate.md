# A rejected copy of a readmitted device was writable before it had synced

- **Found by:** the simulator, with seeds 9111786 and 9112051 on commit d9a26c95 (`NO_EARLY_ACKNOWLEDGEMENT`).
- **Symptom:** A removed device joined again as a reader. An earlier copy of its disk redeemed a writer's invitation, was
  rejected, and then became `WRITABLE` with its old rows.
- **Cause:** A regression of [the fix for interrupted rejoins](reinstatement-after-interrupted-rejoin.md): a device that
  lacked the readmitting invitation cleared its rejection at once.
- **Fix:** It keeps the rejection, which `RejectedRejoin` ends only once the device has caught up with a peer.
- **Test:** `InterruptedRejoinTest.rejectedCopyOfAReadmittedDeviceSyncsBeforeItsGateOpens`.
- **Cost:** An obsolete rejection lasts until a session has caught up.
