# An open admin invitation kept a restored device on the lost device's id

- **Found by:** a model that tested backups and restores independently, on real processes.
- **Symptom:** In a group without hosts, the restored device kept reporting the old id. Its user removed the other id,
  and the lost device stayed an admin.
- **Cause:** The switch waited for every open invitation with which only the old key could admit.
- **Fix:** A new key admits with the unlimited invitations of its old keys. The switch ignores the limited invitations
  that the restore has ended.
- **Test:** `RestoredDeviceTest.openAdminInvitationDoesNotKeepTheOldKey`
- **Cost:** One more rule for the author of an admission. A limited invitation from between the restore and the switch
  still delays the switch, because two keys cannot share its count.
