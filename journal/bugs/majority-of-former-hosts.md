# `replicated` counted the majority of a former set of hosts

- **Found by:** a review of the fixes to the status.
- **Symptom:** After a host was replaced, a write that one present host stored still counted as replicated.
- **Cause:** The confirmation was kept as long as any present host had the write.
- **Fix:** A change of the hosts is an item that the device must have confirmed, and earlier confirmations do not count
  until then.
- **Test:** `ConfirmationValidityTest#majorityIsRecountedAfterAChangeOfTheHosts`
- **Cost:** `replicated` is false from the change until the new majority confirms.
