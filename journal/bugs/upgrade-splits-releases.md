# Devices of commit c2f66d6c cannot sync with upgraded machines

- **Found by:** a model that tested the operator's tools independently.
- **Symptom:** During a rolling upgrade, old devices stop reaching `replicated` after the second host, and stop syncing
  after the third. No row is lost, and all converge once upgraded.
- **Cause:** [A membership fix](promotion-restores-removed-device.md) needed sync protocol 2, and a machine accepts
  only its own version.
- **Fix:** None; the bug is open. The manual gives an order for this upgrade.
- **Test:** `ProtocolVersionTest`, marked as expected to fail.
- **Cost:** None.
- **Alternatives:** Accepting version 1 needs both versions of each changed message, and old machines cannot apply the
  new membership records. That was not built.
