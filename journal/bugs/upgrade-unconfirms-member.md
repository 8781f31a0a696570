# The upgrade made established members unconfirmed

- **Found by:** a model that tested upgrades independently, on real processes.
- **Symptom:** Everyone who had joined since an admin device's last sync got `AWAITING_CONFIRMATION` when that device
  started the new release.
- **Cause:** Its repetition of a legacy removal, and its follow-up for invitations that a legacy removal had missed,
  revoked open invitations with an old list of admissions.
- **Fix:** A repetition is marked as one, and revokes only the removed device's invitations. No record follows up on a
  legacy removal's missed invitations; donors still reject them.
- **Test:** `LegacyRevocationTest`
- **Cost:** One field in the revocation record. Such an invitation is listed as open, and gets keys, until it is closed
  or revoked.
- **Rejected:** Waiting until the device has caught up would let it grant keys to the restored device first.
