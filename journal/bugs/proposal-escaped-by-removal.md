# A device escaped its removal by removing a more senior device

- **Found by:** `MembershipModelTest`, which compares random histories with a model of what the users did.
- **Symptom:** Both proposals were accepted, but the target of the earlier one stayed an admin.
- **Cause:** Ranks were inherited in the order of the sequences, so the remover got the rank that its target had before
  the other proposal.
- **Fix:** A second pass in reverse order passes that rank on.
- **Test:** `SettledOutcomeTest.deviceCannotEscapeAProposalByRemovingAMoreSeniorDevice`.
- **Cost:** None.
