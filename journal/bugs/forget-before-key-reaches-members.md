# A removed device erased a key whose only other holder had left

- **Found by:** a model that reviewed `ForgetCheck`.
- **Symptom:** A removed device passed `forget(false)`, and no remaining member could decrypt its last write.
- **Cause:** One member with a share sufficed. That member left before it received the share, and a removed device gets no
  later record.
- **Fix:** Every confirmed member must have a share. A removed device learns of later grants from one bit in a
  `DeliveryReply`.
- **Test:** `StatusClaimTest#removedAuthorMayForgetOnlyOnceEveryMemberHasItsKey`
- **Cost:** If a member joined concurrently with the removed device's key, `forget(false)` waits for the grant.
