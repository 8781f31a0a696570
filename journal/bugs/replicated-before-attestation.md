# A write was `replicated` before the hosts had attested a joiner

- **Found by:** the simulator, seed 20920 of commit 9acc0e92.
- **Symptom:** The only remaining member stayed at `AWAITING_KEY`, and could never read a replicated write.
- **Cause:** An inviter left without knowing of its joiner, which made the joiner unconfirmed and so owed no key. A writer reported `replicated` under a new key and was
  destroyed, 1 ms before the second host's attestation confirmed the joiner.
- **Fix:** A host that has stored the departure first writes an empty attestation when it stores the joiner. A member counts a grant as owed until the hosts
  without an attestation can no longer complete a majority. The first fix was a wait of 3 s, which a later attestation or a restart of the writer defeated.
- **Test:** `KeyHandoverTest.joinerThatAHostAttestsAfterALongOutageReadsAReplicatedWrite`, and `writeIsReplicatedAtOnceIfTheHostsStoredTheDepartureBeforeTheJoiner` for the other outcome.
- **Cost:** If one host has attested the joiner, one has not, and the third is down, `replicated` stays false until that host returns or is replaced, or an admin confirms the joiner.
- **Still open:** A host of commit 42a1f311 writes no empty attestation, so at feature level 1, or with such a host, the wait still ends after 3 s.
- **Rejected:** A host's confirmation as evidence. It shows that a majority stores the departure, but not that their attestations have come back.
