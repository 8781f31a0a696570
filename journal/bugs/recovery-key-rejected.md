# The recovery key was rejected on a device that had used it before

- **Found by:** a model that tested membership independently, on real processes.
- **Symptom:** After its removal and `forget`, the device got `INVITATION_REVOKED` for good.
- **Cause:** Without records, its proof named generation 0, whose grant had ended.
- **Fix:** The refusal names the first unused generation, and the joiner repeats its request with it.
- **Test:** `RecoveryTest.recoveryKeyAdmitsADeviceThatUsedItAndForgotTheGroup`
- **Cost:** One field in the refusal, and one more request.
