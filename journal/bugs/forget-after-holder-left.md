# A confirmation outlived its member

- **Found by** a model that tested membership independently.
- **Symptom.** Without hosts, the only other holder of a write left. The author still reported `replicated`, and `forget(false)` erased the last copy.
- **Cause.** `Progress` kept the greatest confirmed positions, but not who had confirmed them.
- **Fix.** Each peer's cursor stores its confirmation. After each membership change and each load, `Progress.reviewConfirmations` lowers the positions to what present hosts or writers have confirmed.
- **Test.** `ConfirmationValidityTest#departureOfTheOnlyHolderWithdrawsItsConfirmation`
- **Cost.** One optional field in `CursorRecord`. An older file falls back to `confirmed_position`, and may report unreplicated writes until its next session.
