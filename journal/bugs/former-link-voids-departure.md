# An admin that had linked a device under an earlier membership could not leave

- **Found by:** a model that tested membership independently, on real processes.
- **Symptom:** Leaving succeeded, but the device stayed an admin and read later rows.
- **Cause:** The departure named the links of all grants of the device. A resignation that names another member's
  invitation is ignored.
- **Fix:** A resignation names only the links of its own member.
- **Test:** `OldInvitationTest.adminThatLinkedADeviceUnderAnEarlierMembershipLeaves`
- **Cost:** None.
