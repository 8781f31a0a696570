# A removed device counted an old confirmation, and erased the last copy

- **Found by:** a model that tested earlier fixes independently.
- **Symptom:** Without hosts, `forget(false)` lost two replicated writes. The writer that reported the removal had forgotten the
  group and joined again without them.
- **Cause:** `RemovalNotice` recorded the stored cursor of that writer as a confirmation after the removal.
- **Fix:** It no longer reads the cursor. The `DeliveryQuery` that follows the removal asks what the writer holds now.
- **Test:** `ForgetRefusalTest#removedHolderIgnoresAConfirmationFromBeforeItsPeerForgotTheGroup`
- **Cost:** If the writer goes offline within 2 s of reporting the removal, the device may have to reach a writer again.
