# The invitee of an unconfirmed admin was removed with its writes

- **Found by:** a model that fixed the same fault for device links.
- **Symptom:** The invitee was `REMOVED`, could not be confirmed, and never delivered its unsent writes.
- **Cause:** A revocation kept an unconfirmed device's links, but excluded its other invitations.
- **Fix:** All its invitations stay valid but are revoked, and their joiners are unconfirmed. The inviter's confirmation
  lists those invitations, so it neither reopens them nor confirms their joiners, one of which may be the removed
  member.
- **Test:** `OldInvitationTest.writeOfAnUnconfirmedAdminsInviteeIsDelivered` and
  `confirmationOfAnInviterConfirmsNoInvitee`.
- **Cost:** Each such device needs its own confirmation.
