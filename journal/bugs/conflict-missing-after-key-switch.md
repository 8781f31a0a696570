# A snapshot overwrote a restored device's edit without a conflict

- **Found by:** a model that checked clients' histories independently.
- **Symptom:** After a restore and a change of its id, a device lost its offline edit silently in a snapshot merge.
- **Cause:** Only the present key's chain was exempt from the presumption that a snapshot's tip covers each shorter
  branch.
- **Fix:** The rule applies to all of the device's keys. A commit of a former key that loses when it returns from a peer
  is listed too.
- **Test:** `LogApplierTest.snapshotMergeGetsTheShorterBranchOfARestoredDevicesFormerKey`, `LostValuePropertyTest`.
- **Cost:** A device with such a fork reads its whole log in a snapshot merge.
