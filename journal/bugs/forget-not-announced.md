# `replicated` stayed true after the only other holder forgot the group

- **Found by:** a model that tested the core independently.
- **Symptom:** Without hosts, a connected laptop forgot the group. The phone still reported `replicated`, and its own `forget(false)`
  erased the last copy.
- **Cause:** A device sent its `ForgetQuery` only if a member lacked something, and the receiver kept that device's confirmations.
- **Fix:** A member always sends it. The receiver durably records that the sender holds nothing, and reverses that on a cancellation.
- **Test:** `ForgetRefusalTest#lastCopyIsKeptAfterTheOnlyOtherMemberForgets`, `#oneOfTwoConcurrentForgetCallsOfAllMembersIsRefused`
- **Cost:** One round trip. The last holder needs `forget(true)`. A writer that is not connected learns of the erasure only when
  that device joins again, as with a lost disk.
- **First version:** A model that tested the fix found that `forget(true)` still announced nothing
  (`MemberManagementTest#forcedForgetWithdrawsTheCopyFromAConnectedWriter`).
