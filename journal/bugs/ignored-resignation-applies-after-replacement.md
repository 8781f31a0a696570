# An ignored resignation applied after its author's device was replaced

- **Found by:** `MembershipModelTest`, with seed 2563.
- **Symptom:** The last admins left concurrently. The remaining one invited a member and linked a new device, which
  removed the old one. A later removal by that device ejected the member.
- **Cause:** A revocation that excludes a record pins its author as valid. The new device then counted as a remaining
  admin, so the old resignation applied, and voided all that its author had done since.
- **Fix:** The resignation of a device that its own member has removed also releases that member's unneeded pins.
- **Test:** `SettledOutcomeTest.ignoredResignationStaysVoidAfterItsAuthorsReplacement`
- **Cost:** None.
