# A new invitation did not reconnect a stranded member

- **Found by:** a model that tested the operator's tools independently, after the [fix for replaced relays](relay-change-splits-group.md).
- **Symptom:** A member without its own relay option never synced again once the group's relay or all its hosts were replaced.
- **Cause:** A member discarded the addresses of a redeemed invitation, and dialed only those in its log.
- **Fix:** `InvitationDonors` stores them, and `AddressHints` dials them until the log holds that invitation. The invitation's
  secret is not stored.
- **Test:** `AddressChangeTest.newInvitationReconnectsMembersThatMovedAtOnce` and
  `MemberSearchTest.newInvitationLeadsAMemberToTheHostsThatReplacedItsOwn`.
- **Cost:** One record.
- **Failed attempt:** Reading the record at each topology update left a read transaction open on the writer's connection.
