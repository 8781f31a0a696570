# Hosts deleted the only snapshot that served an invitation

- **Found by:** a model that tested sync independently.
- **Symptom:** After a partition, all three hosts parked the join of a replicated invitation.
- **Cause:** They kept only the heaviest snapshot, which lacked the inviter's edit.
- **Fix:** A host keeps, accepts and forwards a lighter snapshot while an open invitation needs it.
- **Test:** `DeletedValuesTest#hostsKeepTheSnapshotOfAnInvitationBesideAHeavierOne`
- **Cost:** The space of that snapshot, until the next one or the end of the invitation.
