# A restored device's increment was never forwarded

Found by a model that tested sync independently. Two members showed 11 and 1, both caught up.

**Cause.** `KnownChanges` identified the increments of a row by their highest version, so a commit with an earlier increment
looked contained in a snapshot, and was recorded as its ancestor.

**Fix.** Each session's total counts as a change. A link that was already recorded is not undone.

**Test.** `KnownChangesTest.incrementBelowALaterOneOfTheSnapshotNeedsItsCommit`.

**Cost.** 8 bytes of memory per total during that comparison.
