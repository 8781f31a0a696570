# Repeating the original join discarded a newer invitation

- **Found by:** a model that read an earlier fix.
- **Symptom:** A device that had missed its removal redeemed a new invitation, and then its original one again. It ended
  `REMOVED`.
- **Cause:** Every redemption replaced the deferred invitation, also one whose record the device held.
- **Fix:** Only another invitation without a record replaces it.
- **Test:** `MemberRedemptionTest.repeatingTheOriginalJoinKeepsADeferredInvitation`
- **Cost:** None.
