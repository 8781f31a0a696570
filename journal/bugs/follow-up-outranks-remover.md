# A junior admin's removal made a more senior device unconfirmed

- **Found by:** a model that tested the core independently, on real processes.
- **Symptom:** The founder's new laptop awaited a confirmation. An admin that it had demoted was an admin again, or a
  member that it had promoted had no role.
- **Cause:** A regression from the follow-up revocations, which acted with their author's rank instead of the remover's.
- **Fix:** A follow-up spares the joiners that outrank the remover, and names the removals that it completes. No device
  [revokes its own invitation](revocation-confirms-missed-joiner.md).
- **Test:** `OldInvitationTest.followUpSparesAJoinerThatOutranksTheRemover`.
- **Cost:** 20 bytes per completed removal and spared joiner.
