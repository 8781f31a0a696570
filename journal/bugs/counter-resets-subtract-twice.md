# Two concurrent resets of a counter gave a negative value

- **Found by:** the developers, who documented it; a model reproduced it on real processes.
- **Symptom:** Two offline `SET unread = 0` on 5 gave -5.
- **Cause:** Every change replicated as a difference.
- **Fix:** The literal 0 cancels the inserted value and each total that its author saw, in slots that concurrent resets
  share.
- **Test:** `LostValueTest.concurrentResetsOfACounterApplyOnce`, `resetKeepsAConcurrentIncrementOfASessionThatItSaw`.
- **Cost:** One more total per session.
- **Alternatives:** A bound 0 stays a difference, because an ORM writes a decrement that way, and two of those must both
  count.
