# What no status or gate can provide

| Limit | Why no fix exists | What the device does | Test |
| --- | --- | --- | --- |
| A write is lost with its last copy, by an erasure, a restore, corruption or a false fsync. | An offline device must acknowledge writes, and then has the only copy. | It is not `replicated`, and `forget(false)` refuses. | `ReplicatedStatusTest`, `REPLICATED_SURVIVES_AUTHOR` |
| A write by a device that did not know of its removal or demotion stays there, and readers discard it. | A modified device that knew sends the same bytes, so accepting them would void every removal. A reader that kept the row would differ from the others for good. An author that hid it would not read its own write. | It keeps the write, refuses `forget(false)`, and delivers it as a writer. | `RemovalTest#readerDiscardsALateWriteThatNoWriterAccepted`, `#demotedWriterKeepsReceivingAndDeliversItsWritesWhenPromoted` |
| Nobody can read the write of a device that removed all others, and was removed concurrently. | It wrote for a group without them, and learns only later that its own removal won. Releasing the key then would give any senior device, also a stolen one, what was written after its removal. | It refuses `forget(false)`, and grants the key when it joins again. The others report `KEY_UNAVAILABLE`. | `ConfirmationValidityTest#writeUnderAKeyThatNoMemberHoldsStaysUnreplicated` |
| Without hosts, a removed device's `forget(false)` refuses while its reachable writers hold its commits only inside a later snapshot. | A snapshot names only its tips, so such a writer sees the same ids if the author lost those commits and wrote on. The device then has their last copy. Only an upload and a trial merge of its log could tell, and `forget(false)` promises to refuse without a confirmation, not to succeed. | It accepts any writer that has the entries, a rejoin, or `forget(true)`. | `ForgetRefusalTest#removedDeviceNeedsAWriterThatCanProveItHoldsTheCommits` |
| A gate opens without writes that followed the invitation, even `replicated` ones. | A joiner cannot tell an unreachable holder from no write. Waiting would block joins while any two writers, or a majority of the hosts, are away. | `caught_up` waits for the hosts that it reaches. Tables that both sides create merge. | `StatusClaimTest#joinerWritesWithoutAWriteThatNoReachableMachineHolds`, `#caughtUpJoinerHasEveryReplicatedWrite` |
| A former writer's commit can appear after its successors, and a non-writer's invitee can sync without it. So can a commit that awaits its key. | That commit or key may never arrive, so waiting would hide other acknowledged writes, or block the join, for good. | Merging is commutative, so the final rows do not depend on the order. | `FormerWriterTest` |
| A join waits for a writer if the inviter deleted values and disconnected before its snapshot's upload. | Hosts cannot decrypt, so they can only send the log, which has those values. | The inviter is not `replicated` until a majority has the snapshot. | `DeletedValuesTest#hostWithAnOlderSnapshotParksTheJoinUntilAnyWriterIsOnline` |
| For up to 4 s after a host is cut off from the others, a device that syncs with that host reports `caught_up` without the writes that the others replicate meanwhile. | The host learns of the cut only by missing pings. A round trip between the hosts for each status would cost every reconnect one. | The device then dials the other hosts. | `StatusClaimTest#caughtUpJoinerHasEveryReplicatedWrite` waits for that. |
| Past the quota, a member that reaches no holder lacks the new commits, and reports `caught_up`. A joiner that needs them waits. | Storing them would void the quota. | Members connect directly, and the inviter serves the join. | `StatusClaimTest#membersConvergePastTheQuota`, `#inviterServesAJoinPastTheQuota` |
