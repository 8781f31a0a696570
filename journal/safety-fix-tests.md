# Which test protects which safety fix

## Problem

A fix that the simulator had prompted was protected only by its seed, and a seed's history changes with the code. With 18
such fixes disabled one at a time, 7 still passed their seeds.

## Options

| Option | Result |
| --- | --- |
| Record each seed's events, and replay those | Not built. The events are messages of one protocol, so a redesign voids them. |
| Search for a new seed after each change | Not built. The rarest faults took tens of thousands of seeds. |
| One directed test per fix | Chosen. It builds the state with partitions, restarts and damaged records, waits generously, and asserts on rows and status. |

## Results

Each fix below was disabled by a change of one class, and its test was then run and failed. Numbers are the original seeds.
Fixes that only shorten a heal or end idle traffic are not listed. `SeniorityTest` uses `Membership` without a log, the
tests of `dundb-tables` use `GroupDatabase`, and `ModifiedPeerTest` has to forge sync messages. The others use `Replica`,
`GroupEngine` or the Java API; those that damage a record know its key in the store.

| [Simulator findings](simulator-findings.md) | Test |
| --- | --- |
| No commit from a refused peer before the founder's first (27677) | `FormerWriterTest.noCommitIsVisibleWithoutTheFoundersFirst` |
| The gate waits for an unreadable item (11063) | `UnreadableItemTest.gateWaitsForACommitThatIsCorruptWhenItsKeyArrives` |
| The gate counts the inviter's commits (2251) | `JoinTest.donorThatHoldsTheInvitationAheadOfItsCommitsDoesNotOpenTheGate` |
| A donor without the invitation parks a member (1092) | `StallReportTest.donorWithoutTheInvitationParksADeviceThatIsAlreadyAMember` |
| A device with several grants gets keys directly (771) | `KeyRotationTest.backupFromBeforeASecondInvitationGetsTheNewKey` |
| So does one that presents another invitation (947) | `KeyRotationTest.erasedMemberThatPresentsAnOlderInvitationGetsTheNewKey` |
| A device that a removed admin admitted is told (1143) | `RemovalTest.deviceThatARemovedAdminAdmittedIsTold` |
| A value that precedes its `ADD COLUMN` becomes visible (26) | `SchemaEvolutionTest.changesApplyOnEitherSideOfAddColumn` |
| A refused commit is confirmed once a writer forwards it (1690) | `FormerWriterTest.hostConfirmsARefusedCommitOnceAWriterHasForwardedIt` |
| An unconfirmed device is not caught up (212) | `KeyRotationTest.concurrentRemovalsAndAJoinLockNobodyOut` |
| Clones are separate nodes of the topology (21) | `LogRecoveryTest.laterWritesOfAClonedFounderReachTheOriginal` |
| A rebuilding reader keeps its tables (20567) | `ReaderErasureTest.demotedWriterShowsItsOwnWritesThroughoutARebuildAndSuspectsNoClone` |
| It does not take its own commits for a clone's (201744) | `ReaderErasureTest.demotedWriterShowsItsOwnWritesThroughoutARebuildAndSuspectsNoClone` |
| A join request names the ended grants (9517) | `RemovalTest.deviceWhoseDepartureReachedNobodyCanJoinAgain` |
| A void admission is rejected (62027) | `RemovalTest.joinIsRejectedIfTheJoinersUndeliveredRemovalVoidsTheInvitation` |
| An admission whose invitation lacks the key causes a grant (8704) | `KeyRotationTest.joinerGetsTheKeyThatItsInvitationLostToAnUnconfirmedDevice` |
| The gate also counts the commits of former writers | `FormerWriterTest.gateWaitsForTheFormerWritersCommitsThatTheInviterHeld` |
| It does so only while the inviter can vouch for them | `FormerWriterTest.gateDoesNotWaitForARefusedCommitThatOnlyTheInvitingReaderHeld` |

| [Corrupt records](corrupt-records.md) | Test |
| --- | --- |
| A snapshot replaces a lost item | `LostRecordTest.unsentWriteReplicatesFromTheRowsOfItsAuthor` |
| Truncation unblocks a host | `LostRecordTest.hostForwardsNewWritesAndKeepsDependentOnesUntilTheLostEntryReturns` |
| Later commits stay detached until the gap is filled | `LostRecordTest.hostForwardsNewWritesAndKeepsDependentOnesUntilTheLostEntryReturns` |
| A joiner asks for a new target (578) | `LostRecordTest.joinEndsIfTheDonorReplacesAnItemAfterALaterWrite` |
| A repaired control record counts as applied (16009) | `UnreadableItemTest.deviceBuildsSnapshotsAfterAReplayWithACorruptControlRecord` |
| A replaced entry leaves the cache (1752) | `LostRecordTest.substitutedSnapshotIsReplacedIfItBecomesCorruptToo` |
| An entry stays detached until its parent is proved (6024) | `LostRecordTest.snapshotOfAnotherBranchDoesNotReleaseTheSuccessorOfALostCommit` |
| A placeholder stands for a corrupt unsigned commit | `LostRecordTest.writeReplicatesIfItsUnsignedRecordIsCorrupt` |
| Chunks are verified before a snapshot enters the log | `LostRecordTest.chunkThatIsDamagedDuringItsSnapshotsDownloadLeavesNoRowMissing` |
| A promoted reader signs a snapshot for its lost commit | `LostRecordTest.readerDeliversItsCorruptWriteWhenItIsAWriterAgain` |

| [Late entries](late-entries.md) | Test |
| --- | --- |
| A late commit needs a host or writer as its forwarder | `RemovalTest.readerDiscardsALateWriteThatNoWriterAccepted` |
| A session confirms nothing after a refusal | `RemovalTest.demotedWriterKeepsReceivingAndDeliversItsWritesWhenPromoted` |
| A reader keeps a refused commit that a connected writer holds | `RemovalTest.readerBetweenAVouchingWriterAndTheFounderErasesOnlyOnce` |
| It discards that commit when the writer has gone, and no other | `ReaderErasureTest.readerErasesNoCommitThatOnlyItHasConfirmed` |
| It keeps accepted commits in its log (403750) | `ReaderErasureTest.readerKeepsAcceptedRowsThatItsNextUpstreamLacks` |
| Its store can restore its tables at any time (400894) | `ReaderRebuildDamageTest` |
| A drop needs a valid control record | `FormerAdminTest.dropAfterTheDemotionHasNoEffectInACommitOrASnapshot` |
| Staged records follow the log's membership | `ModifiedPeerTest.demotedWritersCommitsAndSnapshotsChangeNothing` |
| A demotion revokes the redeemed invitation | `SeniorityTest.demotionRevokesTheInvitationThatGrantsTheFormerRole` |

| [Deletion](group-deletion.md) | Test |
| --- | --- |
| The log stays until a deletion is final | `DeletionTest.formerAdminsDeletionThroughAStaleDeviceLosesNothing` |
| Former machines must confirm too | `DeletionTest.formerAdminCannotForceAnErasureByRemovingTheOthers` |
| For a writer, a timeout replaces no confirmation | `DeletionTest.removalAfterTheRetentionPeriodRefillsTheErasedMachines` |
| A detected clone signs no receipt (769) | `DeletionTest.detectedCloneDoesNotAcknowledgeForTheRemover` |
| Writers wait 30 days if a senior admin exists (769) | `DeletionTest.receiptOfTheRemoversUndetectedCloneLosesNothing` |
| A replay defers a corrupt entry (450) | `UnreadableItemTest.replayAfterAVoidDeletionFetchesACorruptCommit` |

| [Use limits](use-limits.md) | Test |
| --- | --- |
| A restarted host recovers before it votes | `UseLimitTest.restoredHostDoesNotFormAMajorityWithAHostThatMissedTheVote` |
| An early vote counts only if all hosts vote | `UseLimitTest.majorityDoesNotSufficeBeforeTheStatedCreationTime` |
| A restarted admitter waits for its devices | `UseLimitTest.restoredAdmittersLearnOfAUseFromTheDeviceThatHoldsIt` |
| A majority that lost its votes refuses | `UseLimitTest.twoErasedHostsRefuseAlthoughNoMachineKnowsOfTheUse` |
| So does a sole admitter | `UseLimitTest.inviterThatFindsItsDiskErasedOrRestoredRefuses` |
| Surplus admissions are void | `UseLimitTest.admissionAfterAnUndetectableRestoreIsVoidOnceTheRecordsMeet` |
| The admitter's clock orders them | `UseLimitTest.admissionAfterAnUndetectableRestoreIsVoidOnceTheRecordsMeet` |
| Replaced admitters end an invitation (1166) | `UseLimitTest.invitationExpiresWhenTheGroupMovesToAnotherFleet` |

| [Membership](membership-resolution.md) | Test |
| --- | --- |
| An admission that affects revocations recomputes them | `SeniorityTest.departureWithoutEffectAppliesOnceAnotherAdminIsAdmitted` |
| A confirmation keeps earlier records excluded | `KeyRotationTest.confirmationOfAnAdminDoesNotActivateItsEarlierRemovals` |
| Revocations of non-admins do not void each other | `SeniorityTest.stolenFirstDeviceOfAWriterCannotUndoItsRemoval` |
| All resignations of one author apply | `SeniorityTest.backdatedSecondResignationRestoresNoAuthority` |
| Witnesses attest what a departure omits | `ResignationTest.departureDoesNotVoidTheInvitedMembers` |
| A receipt keeps a removal in effect | `ConcurrentRemovalTest.removalThatOneHostOrWriterStoredStaysAndLeaksNoKey` |
| The receipt precedes the new key | `ConcurrentRemovalTest.receiptPrecedesTheNewKeyInTheLogOfItsSigner` |
| A device that was told of its removal stays removed | `ConcurrentRemovalTest.removalThatOnlyItsTargetLearnedOfStays` |
| A reader forwards a second departure (76017) | `RemovalTest.clonesThatBothLeftSyncAgainAsAReader` |
| A key that no member holds blocks no join | `KeyDistributionTest.keyThatOnlyARemovedWriterHoldsBlocksNoJoin` |
| `forget` waits for an unsent revocation or deletion | `OfflineChangeTest.departureIsUnsentUntilAPeerHasIt` |

| [Independent check](independent-check.md) | Test |
| --- | --- |
| An `Error` discards the unflushed changes | `LogRecoveryTest.commitThatExhaustsTheHeapIsReceivedAgain` |
| `forget` requires that the hosts hold forwarded writes | `HostedGroupTest.memberCannotForgetAnotherMembersWriteThatTheHostsLack` |
| A host's failed write is fatal | `RocksDbEngineTest.ioErrorIsFatalBecauseLaterCommitsFailToo` |
| Import refuses text that is not UTF-8 | `ImportExportTest.importRefusesTextThatIsNotUtf8` |
| `syncOnce` waits for unsent commits after `leave` | `MemberManagementTest.syncAfterADepartureWaitsForTheUnsentWrites` |
| An index has at most 30 terms | `SchemaEvolutionTest.indexWhoseEntriesCouldFailAMergeIsRefused` |
| Other statements under a used idempotency key are refused | `TransactionTest.idempotencyKeyOfAnotherRequestIsRefused` |
| Recovered commits are synced at open | `GroupDatabaseTest.openingCheckpointsTheCommitsOfAKilledProcess` |
| A deletion erases the results of idempotent batches | `MemberManagementTest.unacknowledgedDeletionErasesTheResultsOfIdempotentBatches` |
| The sender reads commits that were signed during their fsync | `UnsignedCommitsTest.everyItemOfABatchThatExceedsTheLogCacheIsReadable` |
| A delete finds a child that holds its integer key as text | `ReferenceAffinityTest.deleteOfAParentFindsItsChildren` |

[The fault test](fault-test-findings.md) found only late heals, so it has no row.

## What failed

Three fixes had no test that failed without them, because later mechanisms prevent the same faults.

| Fix | Result |
| --- | --- |
| A rebuilding reader sends nothing (2251) | Deleted. The gate counts the inviter's commits, which has its test above. |
| Accepted commits bypass an upstream that is a reader (1370) | Readers now rank last, and passive sessions carry a backlog after a reconnect. `acceptedCommitBypassesAnUpstreamThatIsAReader` fails without all three. The rule also serves an upstream with an invalid snapshot: `anotherWriterSuppliesTheCommitsThatTheUpstreamCannot` fails without it and the passive route. |
| Adjacent corrupt entries are repaired in log order (6156) | Requests are now repeated, so the order only saves time. `adjacentCorruptCommitsAreFetchedAgain` checks the outcome. |

- The existing test for seed 1752 passed without its fix: it ended before the recovery had begun. It now continues.
- The first test for seed 6024 passed without its fix too. The fault shows only in that a later write never arrives.
- I expected an erased host that a reader refills to refuse every commit of a removed member. It does not, because those
  commits precede the removal in the reader's log.
