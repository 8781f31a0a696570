# A founder who had recovered from a demotion could not leave

- **Found by:** a model that tested membership independently, on real processes.
- **Symptom:** The departure succeeded and had no effect.
- **Cause:** It applied before the older demotion, so the founding role protected the device from itself.
- **Fix:** A revocation never protects its own author.
- **Test:** `RemovalAndRoleChangeTest.founderLeavesAfterADemotionAndARecovery`
- **Cost:** None beyond the [new control actions](promotion-restores-removed-device.md).
