# A former member's rejected join ended its delivery and its probes

- **Found by:** a model that tested membership independently, on real processes.
- **Symptom:** Writes and a departure that were made offline were never sent. A restored device did not resume after its
  confirmation.
- **Cause:** The phase `REJECTED` neither sends entries nor asks whether a removal still holds.
- **Fix:** A rejection returns a former member to its earlier phase. Its status stays `REJECTED` until it is a member
  again.
- **Test:** `FormerMemberTest.rejectedRejoinStillDeliversEarlierWrites`, `confirmedDeviceResumesAfterARejectedJoin`
- **Cost:** Two fields in the gate record. A device that an earlier release left in that phase still needs a new
  invitation.
- **Rejected:** Delaying the join until the departure is delivered would hang if only the new donors are reachable.
