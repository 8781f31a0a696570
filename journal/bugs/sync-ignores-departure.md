# `syncOnce` and `forget` had their own definitions of `replicated`

- **Found by:** a review of the fixes to the status.
- **Symptom:** `syncOnce` succeeded although a departure was unsent. Without hosts, `forget(false)` succeeded although a
  key grant was unsent.
- **Cause:** Both looked only at commits.
- **Fix:** Both use `Progress.isReplicated` on a member. A former member needs one host or writer for its commits, and
  one peer for its departure.
- **Test:** `ConfirmationValidityTest#departureIsDeliveredOnlyOnceAPeerHasStoredIt`
- **Cost:** Without hosts, an unsent change of address also delays `forget(false)`.
