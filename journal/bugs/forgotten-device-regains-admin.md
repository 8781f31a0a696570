# A reader's link yielded the previous owner's admin role

- **Found by:** a model that tested membership independently, on real processes.
- **Symptom:** A tablet that had forgotten the group joined with the link of another member, and was an admin without
  any error.
- **Cause:** Only a device with local records checked that an invitation fits its member.
- **Fix:** The donor makes the same check, and rejects with `INVALID_REQUEST`.
- **Test:** `MemberRedemptionTest.linkToAnotherMemberIsRejectedAfterTheDeviceForgotTheGroup`
- **Cost:** None.
