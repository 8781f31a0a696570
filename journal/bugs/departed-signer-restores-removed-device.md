# A removed device returned when the admin with its receipt left

- **Found by:** a model that tested membership independently, on real processes.
- **Symptom:** A junior admin's removal beat a concurrent promotion through a senior admin's receipt. When that admin
  left or was demoted, the device was an admin again.
- **Cause:** The receipt was judged by its signer's present rank.
- **Fix:** It is judged by the grants that it names.
- **Test:** `RemovalAndRoleChangeTest.removalOutlastsTheRoleOfItsReceiptsAuthor`
- **Cost:** A former senior admin that is still a writer can backdate a receipt with modified software.
