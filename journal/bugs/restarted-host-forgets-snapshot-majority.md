# A restarted host counted its own snapshot as a majority

- **Found by:** a model that reviewed an [earlier fix](replicated-with-one-snapshot.md).
- **Symptom:** The inviter became `replicated` when the only host with its invitation's snapshot restarted.
- **Cause:** A host waited for a majority only if it had itself lacked the snapshot since it loaded the group.
- **Fix:** A host stores the invitations that a majority has confirmed, with the set of hosts, and waits for all others.
- **Test:** `DeletedValuesTest#snapshotOnOneOfThreeHostsIsNotReplicated`
- **Cost:** One lazy write per such invitation. After an upgrade or a change of hosts, a majority must confirm again.
