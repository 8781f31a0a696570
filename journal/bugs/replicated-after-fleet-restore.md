# `replicated` survived the restore of three hosts

- **Found by:** a model that tested the operator's tools independently.
- **Symptom:** A device that was refilling a restored fleet stayed `replicated`, and `forget(false)` erased 252 of 300 rows.
- **Cause:** A host's summary withdrew only its own confirmation, and that of another host remained.
- **Fix:** A host that lacks a replicated item withdraws the confirmations of all hosts, if it had confirmed the item or
  reaches a majority.
- **Test:** `ConfirmationValidityTest#restoredHostWithdrawsTheConfirmationsOfAllHosts`
- **Cost:** After the loss of one disk, `replicated` is false until a majority confirms again.
