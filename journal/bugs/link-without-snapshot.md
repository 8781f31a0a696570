# A replicated device link could not be redeemed

- **Found by:** models that tested sync and checked recorded histories independently.
- **Symptom:** In a small group that got its hosts later, the hosts parked the join of a linked device.
- **Cause:** The donor applied the snapshot requirement of the member's invitation, but the hosts asked for a snapshot
  by the link's own record, and told only admins.
- **Fix:** Both use the member's requirement, and the link's author waits for it.
- **Test:** `DeletedValuesTest#replicatedDeviceLinkHasItsSnapshotOnHostsThatWereAddedLater`
- **Cost:** A reader's link is replicated only once a writer has built that snapshot.
