# A later demotion or removal validated a void deletion

- **Found by:** `MembershipModelTest`, which compares random histories with a model of what the users did.
- **Symptom:** A device was removed while its member was promoted, and deleted the group without effect. A later
  demotion of that member, or a second removal of the device, deleted the group. A departure of that device kept its
  invitees.
- **Cause:** Revocations apply by seniority, so the later one applied first. It listed void records as seen, and the
  rank that it ended had been the reason for their exclusion.
- **Fix:** A revocation lists no void record. An admin's demotion repeats the removals of its devices, and an ended
  grant keeps its rank.
- **Test:** `SettledOutcomeTest.deletionStaysVoidAfterADemotionOrASecondRemoval` and
  `removedDeviceCannotKeepItsInviteeByLeaving`.
- **Cost:** 20 bytes in a demotion for each record of a removed device.
- **Failed attempt:** Listing only valid records revived the loser of a mutual removal, because both of those apply
  although each excludes the other.
