# A device that left offline and redeems its invitation again does not complete the join (open)

- **Found by:** a model that tested the final code independently.
- **Symptom:** While the founder is stopped, a device joins through another writer, which then stops. The device writes,
  leaves, and redeems the same invitation. After the founder starts, the device stays `FETCHING_HISTORIES`, and its write is
  not delivered. Its `JOIN_STALLED` error says that the founder, which is the inviter, lacks the inviter's commits. A restart
  of the device, or the return of its first donor, delivers the write. Another invitation is not affected.
- **Likely cause (read in the code, not confirmed):** The founder admits the device, but the undelivered departure voids that
  admission, and a joiner sends no entries. `Joiner.handleVoidAdmission` acts only if the invitation is revoked or the donor
  is removed. Why a restart helps is unknown.
- **Fix:** None was attempted.
- **Test:** `OfflineRejoinTest.departedDeviceDeliversItsWriteAfterRedeemingItsInvitationAgain`, expected to fail.
