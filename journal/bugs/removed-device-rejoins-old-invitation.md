# A removed device rejoined with an invitation that its remover lacked

- **Found by:** a model that tested membership independently, on real processes.
- **Symptom:** It was a writer again, long after all machines had both records.
- **Cause:** A removal revoked only the invitations that its author held.
- **Fix:** Donors reject an invitation that they stored before the removal, or whose sequence shows that it cannot
  follow it. Admins and the inviter, which knows the exact order, revoke it when they hold both records.
- **Test:** `OldInvitationTest`
- **Cost:** An invitation from a device that has yet to learn of a removal is revoked too.
- **Rejected:** Listing the seen removals in each invitation would change the resolution of stored admissions.
