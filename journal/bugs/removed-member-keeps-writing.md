# A removed member returned through a link that was already revoked

- **Found by:** a model that tested membership independently, on real processes.
- **Symptom:** After two offline removals, the second member's new tablet was an unconfirmed writer.
- **Cause:** A removal skipped revoked invitations, so its stricter rule for a removed device's links never applied.
- **Fix:** A removal names all links of its targets.
- **Test:** `OldInvitationTest.linkThatWasRevokedBeforeItsAuthorsRemovalAdmitsNobody`
- **Cost:** 22 bytes per link and per use.
