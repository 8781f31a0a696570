# A joiner with an invitation that the remover lacked was confirmed

- **Found by:** a model that tested membership independently, on real processes.
- **Symptom:** A removed member joined on a second device with that invitation, and read later rows.
- **Cause:** The follow-up revocation listed every admission that its author held by then as seen.
- **Fix:** It lists none, because the remover had seen none.
- **Test:** `OldInvitationTest.joinerWithAnInvitationThatTheRemoverLackedIsUnconfirmed`
- **Cost:** Such joiners need a confirmation, as all concurrent joiners do.
