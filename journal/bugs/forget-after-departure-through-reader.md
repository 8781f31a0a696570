# A holder that left through a reader erased the last deliverable copy

- **Found by:** a model that reviewed `ForgetCheck`.
- **Symptom:** Without hosts, the only holder of a lost device's write left and passed `forget(false)`. Only a reader had the
  write, and the others refused it after its author's removal.
- **Cause:** A former member checked only its own commits.
- **Fix:** It now also needs a writer that has confirmed its log since the membership ended. A removed device asks by
  `DeliveryQuery`, so it also learns of commits that a reader has forwarded.
- **Test:** `ForgetRefusalTest#holderThatLeftThroughAReaderMayForgetOnceAWriterHasTheCommit`
- **Cost:** One field in `ProgressRecord`. Such a device must reach a writer once.
