# A write was `replicated` before the hosts had attested a joiner

- **Found by:** the simulator, seed 20920 of commit 9acc0e92.
- **Symptom:** The only remaining member stayed at `AWAITING_KEY`, and could never read a replicated write.
- **Cause:** An inviter left without knowing of its joiner, which made the joiner unconfirmed and so owed no key. A writer reported `replicated` under a new key and was
  destroyed, 1 ms before the second host's attestation confirmed the joiner.
- **Fix:** Partial. A device that learns of such a joiner counts a grant as owed until the attestations confirm it, or for 3 s.
- **Test:** `KeyHandoverTest.joinerThatTheHostsAttestLaterReadsAReplicatedWrite`. The seed passes on that commit with the fix.
- **Cost:** If the joiner stays unconfirmed, `replicated` is false for 3 s on each device that learns of it.
- **Still open:** A later attestation, or a restart of the writer within the 3 s. A host that has stored the departure first writes nothing, so a wait without a timeout might never end.
  The complete fix is an empty attestation from such a host, and a wait until a majority has decided either way.
