# A restart counts as another restore after a restore on a full disk (open)

- **Found by:** a model that tested recent fixes independently, with real processes.
- **Symptom:** A restored directory first starts on a full disk, and creates a single-use invitation once there is
  space. After a clean restart, the unused invitation fails with `INVITATION_EXPIRED`, but is still listed as open.
- **Cause:** `RestoreDetector.renewMarker` fails and is never retried, and `recordStop` returns early without an intact
  marker. So the next start counts as a restore, which expires limited invitations.
- **Fix:** None has been attempted. The marker could be renewed when `KeyGenerations.saveKeys` succeeds. The workaround
  is a new invitation.
- **Test:** `GroupOpeningTest.limitedInvitationSurvivesARestartAfterARestoreOnAFullDisk`, expected to fail. It blocks
  the write of the restore record, and fills no real volume.
