# "Synced." with an unopened group

- **Found by** a model that tested the clients independently.
- **Symptom.** After a start on a full disk, `dundb sync` succeeded although a write was unsent.
- **Cause.** `syncOnce` waited only for the open groups.
- **Fix.** It returns false if a group was unreadable when it was called.
- **Test.** `SyncOnceTest#deviceWithAnUnreadableGroupIsNotSynced`
- **Cost.** None.
