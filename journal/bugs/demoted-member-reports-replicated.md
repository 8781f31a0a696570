# A demoted member reported `replicated`

- **Found by** a model that tested membership independently.
- **Symptom.** A write reached only the same member's tablet before an admin demoted that member. The phone showed no `WRITES_REFUSED`, and `forget(false)` succeeded.
- **Cause.** The tablet's confirmation still counted after it became a reader, which also cleared the error.
- **Fix.** The [review of confirmations](forget-after-holder-left.md).
- **Test.** `ConfirmationValidityTest#demotionOfAuthorAndHolderReportsRefusedWrites`
- **Cost.** None beyond that review.
