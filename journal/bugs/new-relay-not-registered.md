# Members did not register at the relay of a new invitation

- **Found by:** a model that tested the core independently.
- **Symptom:** After a relay had moved, two members redeemed a new invitation and caught up, but could not reach each
  other without the inviter.
- **Cause:** A device took relays only from the invitations with which it had joined.
- **Fix:** It also registers at the relays of the latest invitation that it redeemed as a member, and publishes them.
- **Test:** `AddressChangeTest.membersRegisterAtTheRelayOfANewInvitation`.
- **Cost:** One address record per member.
