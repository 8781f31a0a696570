# `forget(false)` erased the last copy during a rejoin

- **Found by:** a model that tested the core independently.
- **Symptom:** A former member that was refused redeemed an invitation, as the refusal advises. While it waited for a donor,
  `forget(false)` erased a `replicated` write and an unsent departure.
- **Cause:** The checks took every joining device for a new one, which holds nothing that others need.
- **Fix:** A device stays a former member until its gate opens again.
- **Test:** `ForgetRefusalTest#lastCopyIsKeptDuringARejoin`
- **Cost:** Without hosts, cancelling a partly downloaded rejoin can need `forget(true)`.
- **First version:** A model that tested the fix found that a restored device, which joins under a new key, still counted as a new one. The
  gate now keeps that phase across the switch (`KeyHandoverTest#restoredHolderKeepsItsKeyAfterARejectedRejoin`).
