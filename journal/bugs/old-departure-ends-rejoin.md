# An earlier departure ended a later join

- **Found by:** a model that checked client histories independently, on real processes.
- **Symptom:** A device left, forgot the group, and joined through an admin that lacked the departure. It was `REMOVED`
  when the records met, with its writes undelivered.
- **Cause:** The donor took it for a member, and wrote no admission.
- **Fix:** A device that is told of an own departure that its log lacks joins again with its unused invitation, and
  names its ended grants.
- **Test:** `FormerMemberTest.earlierDepartureDoesNotEndALaterJoin`
- **Cost:** A second join, which needs the invitation to be still open.
- **Rejected:** Admitting every member that presents an invitation would use up limited ones and duplicate members.
