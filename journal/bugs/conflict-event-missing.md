# Duplicates and orphans raised no conflict event

- **Found by:** a model that tested the clients independently.
- **Symptom:** `getConflicts` had new elements, but `conflictsChanged` was never true.
- **Cause:** These conflicts are derived when they are listed, so no merge reported them.
- **Fix:** While a change listener exists, a background task lists them after a change of a constrained table, and
  reports a difference.
- **Test:** `ListenerTest#duplicateRaisesAConflictEventWhenItAppearsAndWhenItIsResolved`.
- **Cost:** A scan of the constrained tables, in at most a tenth of one thread's time. The first listener gets an event
  for those that already exist.
- **Alternatives:** Setting the flag for each merge of such a table would report conflicts that do not exist.
