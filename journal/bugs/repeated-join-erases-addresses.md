# A repeated join erased the addresses of a newer invitation

- **Found by:** a model that tested earlier fixes independently.
- **Symptom:** A member that redeemed a new invitation, and then its original one, never reached a founder that had moved.
- **Cause:** Every invitation replaced the `InvitationDonorsRecord`.
- **Fix:** An invitation that has admitted the device leaves the record unchanged.
- **Test:** `AddressChangeTest#repeatedOriginalJoinKeepsTheAddressesOfANewInvitation`
- **Cost:** None.
