# Revoking an invitation that a remover lacked confirmed its joiners

- **Found by:** a model that tested the core independently, on real processes.
- **Symptom:** A removed member's second device read later rows, if its inviter had also revoked the invitation or
  removed that member.
- **Cause:** Follow-up revocations skipped every revoked invitation, although its revoker had seen the joiner.
- **Fix:** A removal names the revoked invitations that its author knew, and any other gets a follow-up. No device
  writes one for its own invitation: `MembershipModelTest` showed that this voided its role changes after they had
  applied, which left their targets without a role.
- **Test:** `OldInvitationTest.revocationOfAnInvitationThatTheRemoverLackedConfirmsNoJoiner` and
  `followUpOfAConcurrentJoinerVoidsNoneOfItsRoleChanges`.
- **Cost:** 4 bytes in a removal for each revoked invitation.
