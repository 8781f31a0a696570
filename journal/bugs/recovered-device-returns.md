# A removed device that had applied the recovery key returned

- **Found by:** `MembershipModelTest`, which compares random histories with a model of what the users did.
- **Symptom:** After the founder's member was demoted, the device's removal returned it to its earlier member, and a
  promotion undid that removal.
- **Cause:** A recovery only hid the device's earlier grants. And its rank protected it from the promotion that repeats
  its removal.
- **Fix:** A recovery ends those grants, and no role protects from the change that issued it.
- **Test:** `SettledOutcomeTest.removedDeviceDoesNotReturnToItsMemberFromBeforeARecovery` and
  `promotionKeepsTheRemovalOfARecoveredDevice`.
- **Cost:** One more record per recovery. A recovery on commit c2f66d6c has left the earlier grants; the returned device
  is listed, and can be removed again.
