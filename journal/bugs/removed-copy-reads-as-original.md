# A removed copy of a device received new rows under the original's key

- **Found by:** a model that tested membership independently, on real processes.
- **Symptom:** A member that dialed the offline original reached the copy, which stored and decrypted its log.
- **Cause:** A restored device answers for its earlier keys, and kept receiving after its own removal had arrived in the
  log.
- **Fix:** A restored device whose log shows its removal stores no commit or snapshot. It still holds the original's
  key, so modified software can read; that part is open.
- **Test:** `FormerMemberTest.removedCopyStoresNoRowFromAPeerThatDialsTheOriginalsKey`; `removedCopyDerivesNoNewKey` is
  expected to fail.
- **Cost:** None.
- **Rejected:** Making the original switch keys does not suffice, because the thief can link a new key from the old one
  too.
  Three further designs were not built. Removing the original's id with the copy's would eject a live device, possibly the
  last admin, whenever somebody removes a tested backup. Erasing the old key on the copy would cut off the members that know only that
  key, and would destroy it in a key store that both devices share. A separate key for shares could be replaced by the thief, who
  signs as the original.
