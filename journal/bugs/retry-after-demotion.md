# A committed request was refused when it was repeated after a demotion

- **Found by:** a model that checked clients' histories against the promises.
- **Symptom:** The retry got `PERMISSION_DENIED`, which means that nothing changed, although every member had the row.
- **Cause:** The role was checked before the idempotency key was looked up.
- **Fix:** A reader or a removed device checks its role only for a request with an unknown key.
- **Test:** `MemberManagementTest#committedRequestIsADuplicateAfterADemotionAndARemoval`.
- **Cost:** None.
