# A recovery on a member opened none of the recovery key's shares

- **Found by:** a model that tested membership independently.
- **Symptom:** An unconfirmed member applied the recovery key, became the founder, and stayed in `AWAITING_KEY`.
- **Cause:** Only a join passed the key to the key ring.
- **Fix:** The recovery seals the keys that it can derive to the device.
- **Test:** `RecoveryTest#recoveryOnAMemberOpensTheSharesOfTheRecoveryKey`
- **Cost:** One more control record, if a key was missing.
