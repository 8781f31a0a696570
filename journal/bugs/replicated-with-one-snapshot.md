# `replicated` held while one host had an invitation's snapshot

- **Found by:** a model that tested sync independently.
- **Symptom:** Two hosts stopped during the upload. The inviter was replicated, and those two later parked the join.
- **Cause:** A disconnected host counted as not waiting for the snapshot.
- **Fix:** A majority must have reported that it needs none.
- **Test:** `DeletedValuesTest#snapshotOnOneOfThreeHostsIsNotReplicated`
- **Cost:** None.
