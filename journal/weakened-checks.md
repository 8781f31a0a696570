# Review of the weakened checks

A model that wrote none of these checks reviewed them. *Run* means that it ran the check. *Code* means that it only read the
check, and *docs* that it only read a description. A second model compared the simulator's checks with commit c2f66d6c,
and reviewed the rows from `HealBudget` on. A *coverage gap* relaxes no assertion, but leaves that behaviour untested.

| Subject | Result | Basis | Reason |
| --- | --- | --- | --- |
| `SimulationTest` omitted the failing seeds | Removed | Run | Those with late heals run as one expected failure. |
| The expiry check excluded a fast inviter with hosts | Removed | Run | The lifetime counts from the delivery, as documented, plus the 5 s margin of the correction. |
| A removal directly after a write skipped the key check | Already removed | Code | The check uses the control records before the write's position. |
| The combined-features test of `DifferentialTest` required 5 commits instead of 30 | Removed | Run | It runs further statements until more than 30 have committed. 150 seeds pass. |
| No damage to a reader's tables during a rebuild | Test added | Run | `ReaderRebuildDamageTest` fails if the rebuild discards accepted commits. |
| No test of a dead TCP connection or a forked control chain | Tests added | Run | `PathSetTest` and `ForkedControlChainTest` fail without their fixes. The first covers the choice of a path, not the detection of a late packet. |
| Any removal that an inviter lacked excused a revocation | Narrowed | Run | One replica must have stored both entries. A removal on an erased disk had excused every later invitation. |
| `INVALID_REQUEST` was accepted after any second admin invitation or link | Narrowed | Run | The device needs a stored admission. An admin that was never restricted, or a device that the same inviter links again, may not be refused. |
| The idle packet limit applied only with hosts | Narrowed | Run | Without hosts it is 3,000 in 10 minutes for three peers. That is the measured count, not a promise. |
| Transitive invitees of an unconfirmed device may be rejected or removed | Necessary | Code | Its invitations and admissions are void. The ledger requires an admission that a revoker lacked. The case of a removal on only one host was not replayed. |
| The expiry check excludes a wrong sole host | Necessary | Code | Of two clocks that differ, no rule can select the correct one. |
| `INCREMENTS_COUNT_ONCE` accepts a greater count | Necessary | Code | An increment carries its session's total. The excess is limited to the predecessors that the device lacks. |
| `NO_DELETED_VALUES` refuses only overwritten or excluded commits | Necessary | Code | Other commits hold no deleted value. The workload's ledger decides what is overwritten. |
| `JOIN_COMPLETES` exempts a join with no snapshot and no writer | Necessary | Code | A host cannot build a snapshot, and the commits would reveal deleted values. |
| An outdated device reads its own invalid snapshots | Necessary | Code | A release can read the format that it writes. |
| The final checks wait 12 s instead of 6 | Necessary | Code | A dial may be silent for the promised 10 s, and the check advances in steps of 6 s. |
| `QUIESCENCE` counts sync messages, and requires `replicated` only with a host or an adjacent writer | Necessary | Code | Heartbeats never end, and a reader's copy is no replication. |
| Components without known addresses are checked separately; quiescence may take 360 s | Necessary | Code | No machine can dial an unknown address. A relayed pair may move to a direct path after 5 min. |
| Probe groups wait 10 s, and future disk times are repaired | Necessary | Code | Only one wrong host of three is tolerated. The repair runs only beyond that, and is the documented procedure. |
| Join and snapshot tests block UDP | Necessary | Code | They assert exact round trips and byte offsets, which pacing changes. Separate UDP tests bound the packet bytes. The factor of 1.3 was not derived again. |
| `FanOutTest` allows 3 s with packet loss | Necessary | Code | A repeated packet needs 1.5 s at that delay, and a second repetition 2.5 s. The lossless case allows 1 s. |
| Tests that depend on the platform | Necessary | Code | Each condition names a facility that the test uses. CI does not fail on a skipped test. |
| A permanent invalid-snapshot error was not replayed | Covered | Code | `SnapshotInstallationTest` asserts that a later snapshot ends the error. Seed 2939 is not analysed. |
| `HealBudget` allows 11.7 s for a computed 10.1 s | Bug marked | Run | The extension hides heals that miss 10 s. A backlog of 3.6 s converged after 12.3 s; `StalledGroupTest` has it as an expected failure. The budget stays, so that the simulator can find other failures. |
| Seeds that failed and later passed | **Partly open** | Run | Eight seeds of commit 8f49daf2 were replayed and [analysed](simulator-findings.md#open-liveness-failures). Four showed bugs that still existed. The eight rows marked "not analysed" in `regression-seeds.csv` may hide others. |
| A closed virtual socket sends no reset | No exemption | Code | Abandoned data keeps using the link, which is harsher than TCP. It can only add failures. |
| The simulator omits processing time, TCP loss, relays, RocksDB and quotas | **Coverage gap** | Docs | Only the fault test and unit tests can cover those. |
| CI's fault test is one small round on TCP | **Coverage gap** | Code | The one-hour and power-loss results predate UDP. |
| The fault test omits removals during joins, some disk losses and direct connections | **Coverage gap** | Docs | Not added. Host storage beyond the memory's size is not measured. |
| Reported heal times omit joining devices | Test added | Run | In 60 simulated heals at 900 ms, a joiner of a small group had the latest row within 7.4 s; `StalledGroupTest` requires 10 s. A joiner is not yet a member, and downloads the whole group. The 14.7 s were not measured again. |
| The benchmarks' load was reduced | **Coverage gap** | Code | The manual states the intervals. The former load was not measured again. |
| Surviving and uncovered mutants | **Coverage gap** | Docs | Mutation testing was not repeated. |
| JmDNS and the proxy and WebSocket client decoders are not fuzzed | **Coverage gap** | Code | `SocketFuzzTest` covers only a listening port. |
| `LostValuePropertyTest` exempts a restored device's later writes that return in a snapshot | Removed | Code | [The bug](bugs/restored-device-unlisted-increment.md) is fixed. |

## Changes with the neighbor rings

A model that wrote none of these changes read them.

| Subject | Result | Reason |
| --- | --- | --- |
| Some regression seeds need less than 1 s of slack | Open bug | They must still heal within the budget. The former limit runs as an expected failure. |
| `StatusClaimTest` waited until a host had noticed its cut | Open bug | The former test runs as an expected failure. |
| `LargeGroupTest` allows 3.9 s instead of 3 s, and three connections per member instead of one | A cost of the design | A path between neighbors has one more hop than the tree had. |
| `LargeGroupTest` bounds a returning member's bytes in total, not those from members other than the founder | Necessary | Any neighbor may now be the one source. |

## Restored checks

The author of these changes wrote none of the weakened forms. None of the first three is fixed in the product.

| Subject | Now | Why the product still misses it |
| --- | --- | --- |
| Seeds 11579, 54785 and 206973 need less than 1 s of slack | Each is an expected failure of its own at 1 s; before, one failing seed hid the others. Seed 54785 must leave 500 ms, not 0. | Each heal takes 9.5 s. In 54785, detection takes 3.3 s, a dial of the second host 2.3 s, and three hops with a new session between hosts the rest. |
| `LivenessTest` let a host send before it had to suspect a cut | The former check is an expected failure | A host hears an idle device every 15 s, which [halves its packets](heartbeats.md). |
| `JoinTest.hostDefersAJoin…` allows 6 s instead of 2 s | The former check is an expected failure | A device's hosts take turns in its [retry budget](retry-budget.md). |
| `RowCorruptor` excused every storage failure of one instant | It excuses a failure only during its own call, as at first. Until the queued rebuild has run, the status may repeat that one error object, and no other. | The first form was wrong: a task that precedes the rebuild publishes the same failure again (seed 43300693). |
| The simulator failed when a device's open met a full disk (seed 60468) | A release change leaves such a machine down until the heal. Any other exception, or that one without the fault, still fails. | The product reports `STORAGE_FULL` and opens later; `GroupOpeningTest` checks that. |

## Review of the last changes

A model that wrote none of these changes read each removed or changed line of the tests, the simulator and the fault test since commit 7a485dab, and two edits just before it.

| Subject | Result | Reason |
| --- | --- | --- |
| `TracingNetwork` decodes a stream with its own group only | As strict | It changes only the printed trace. No invariant reads it. |
| `AttachmentCheck` left out of a purge each device whose own status was `AWAITING_CONFIRMATION` | **Not as strict**; replaced | A device that wrongly reported that was excused. Now only a restored device may be unconfirmed, the founder confirms it, and it stays in the check. The two copies after each hostless heal are a new requirement. |
| `StatusClaimTest` read `caught_up` after a wait, and no longer without one | **Not as strict**; restored | The former case still fails. It is an expected failure again, with its known issue. |
| The five [restored checks](#restored-checks) | Accepted | The first three keep their former limits as expected failures. `RowCorruptor` excuses one error object, until its rebuild. The start on a full disk is a new exemption, for one error code under one fault; promise 3 requires free space. |
| `QuiescenceCheck` expects no join from an erased member that redeems an invitation for a higher role | Necessary | The manual documents that refusal. The exemption needs a repeated join, the lower role in the donor's membership, and that exact error. |
| `DerivedStorageTest` lost its expected failure for writes during a snapshot's merge | As strict | `AtomicCatchUpTest` requires the same of the staged merge. The merges without a copy still delay writes, and are a known issue. |
| `ReusableSnapshotTest` expects a large snapshot, where it expected the commits | A change of the design | It bounds the downloaded bytes instead. |
| `OpenLimitTest` no longer merges equal assigned keys | Moved | `KeyCollisionTest` has the remaining cases. |
| `CompactedSizeTest` writes its commits from 32 threads | As strict | The number of commits, their skew and the bounds are the same. |
| `STAGED_MERGES`, and `DeviceShardTest` with 60 members | Stricter | They only add faults and cases. |
| The reproduction of a data migration that runs twice calls a named migration | As strict, for that call | Its steps and expected rows are the same, and it requires that the second run took place. The hand-written form still fails, as [the manual](../docs/migrations.md) says. |
| The planted fault `gate-checks-only-founding-record` | **Did not compile**; repaired | `PlantedFaultsTest` checks only that a patch applies. The other 15 compile. With the repaired patch, one of seeds 1 to 8 failed `NO_EARLY_ACKNOWLEDGEMENT`. |
| `CAUSAL_CLOSURE` excuses a device until the repair of a truncated log that had an unapplied item (seed 38000165) | **Wider**; accepted | The tables are in the state that was already excused before the truncation. The exemption covers every write in that time, and not only the corrupt one. |
| `AttachmentCheck` ages the markers of a lost holder that nobody has removed by 31 days, before it requires two copies | Necessary | The manual promises the new copy only after 30 days. That requirement is new, so nothing earlier is relaxed. |
| `MembershipWorkload` skips a device that an earlier confirmation has removed | As strict | It changes the workload, and no invariant. |
| `SimulationTest` has 20 seeds with open failures in four expected failures, which stop at their first failing seed | **Coverage gap**, as before | A later seed of such a list is never run, so it could fail in another way unnoticed. |
| `AttachmentCheck` also lets a device be unconfirmed whose join the founder lacked at a removal | Necessary | The manual documents that case. The workload decides it, not the status of the device, which is then confirmed and stays in the check. |
