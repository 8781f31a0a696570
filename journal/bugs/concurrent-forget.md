# Two writers that forgot a group at once erased both copies

- **Found by:** a model that tested the known issues independently.
- **Symptom:** Without hosts, a write's author and its only holder both passed `forget(false)`, and an offline member never
  got the write.
- **Cause:** Each counted the other because a session existed. A session can also outlive its peer by seconds.
- **Fix:** `ForgetAttempt` asks each connected writer, and denies their queries meanwhile. A writer that confirms starts its
  own attempt later, so no cycle of reliance exists. The greater id yields, so one of two concurrent calls succeeds.
  A writer that confirms also stops counting the other's copy as `replicated`.
- **Test:** `ForgetRefusalTest#writeSurvivesConcurrentForgetCallsOfItsOnlyHolders`,
  `#writerWhoseSessionOutlivesItsErasureIsNoHolder`
- **Cost:** Two messages, and a round trip while a member lacks a commit; up to 6 s if a writer is silent.
- **Alternatives:** Counting only writers with a smaller id needs no message, but the smallest could then never forget.
