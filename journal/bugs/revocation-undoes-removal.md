# Revoking an invitation offline undid its joiner's removals

- **Found by:** a model that tested membership independently, on real processes.
- **Symptom:** A member whom the new admin had removed was a writer again, even after that admin's confirmation.
- **Cause:** The confirmation kept all of the device's void records excluded.
- **Fix:** It omits the restrictions that have a receipt and do not name the confirming member.
- **Test:** `FormerMemberTest.confirmedAdminsRemovalStays`
- **Cost:** The removal is void until the confirmation.
- **Rejected:** Keeping it by receipts alone would let a leaked admin invitation remove members for good.
