# A reader could not redeem a new reader invitation

- **Found by:** a model that tested the core independently, on real processes.
- **Symptom:** A reader whose addresses were outdated got `INVALID_REQUEST`, and never synced again.
- **Cause:** An invitation whose record had not arrived counted as a writer's.
- **Fix:** It is judged when its record arrives, as for a writer.
- **Test:** `MemberRedemptionTest.readerRedeemsAnInvitationBeforeItLearnsOfItsRemoval`.
- **Cost:** A reader that lacks the record of a writer invitation gets the error in its status, not from the call.
