# A new invitation was dropped by a device that had yet to learn of its removal

- **Found by:** a model that tested membership independently, on real processes.
- **Symptom:** Redeeming it succeeded, but the device ended `REMOVED` with its writes undelivered.
- **Cause:** A member kept such an invitation only in memory, and never joined with it.
- **Fix:** The gate stores it until its record arrives. A removal notice begins the join with it, and a departure
  discards it.
- **Test:** `FormerMemberTest.invitationRedeemedBeforeTheRemovalNoticeStartsAJoin`
- **Cost:** One field in the gate record.
