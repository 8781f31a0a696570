# A removed copy of a device delivered writes under the original's key

- **Found by:** a model that tested earlier fixes independently, on real processes.
- **Symptom:** An admin removed a restored device's new id, dialed its old id, and accepted a write from after the removal.
- **Cause:** The copy answers for the old key, which is still a writer and so vouches for any commit. The
  [fix for fixed ports](restore-strands-offline-member.md) opened one more such path.
- **Fix:** A restored device that was dialed names its present id. If that is removed, the peer judges its commits by that id.
- **Test:** `FormerMemberTest.copyDeliversUnderTheOriginalsKeyOnlyAsAMember`
- **Cost:** 35 bytes per state message of such a session. Modified software can omit the id.
- **Alternatives:** Sending nothing until the peer's control records have arrived would deadlock with a peer that delays its departure.
