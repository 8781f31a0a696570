# `replicated` during the refill of a restored host

- **Found by** a model that tested recorded histories independently.
- **Symptom.** The only host was restored from a backup. A device reported `replicated` while it uploaded its rows again, and `forget(false)` erased most of them.
- **Cause.** A summary that lacked confirmed items lowered no position.
- **Fix.** `LogSender.applySummary` limits the peer's confirmation to what its summary shows, and asks every session to confirm again.
- **Test.** `ConfirmationValidityTest#restoredHostCountsOnlyAfterItsRefill`
- **Cost.** A stale summary or a clone can make `replicated` false for a round trip.
