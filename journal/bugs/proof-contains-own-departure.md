# A device that had left could not deliver to a member that never knew it

- **Found by:** the simulator, with seed 9011017 on commit 8da2adb3 (`REPLICATED_SURVIVES_AUTHOR`).
- **Symptom:** A device joined, wrote and left while the founder was offline. The founder then refused it, so its writes, and
  those that it held for others, were never delivered.
- **Cause:** Its proof of membership had all control records, including its undelivered departure.
- **Fix:** The proof ends before that departure, which then follows the commits in the session.
- **Test:** `KeyHandoverTest.deviceThatLeavesDeliversItsWritesToAMemberThatNeverKnewIt`.
- **Cost:** None.
