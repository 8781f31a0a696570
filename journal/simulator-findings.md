# What the simulator found

A seed names a history only on one commit, because a protocol change shifts later events. The first
2,400 seeds ran on an in-memory stand-in for the tables, which did not exist yet. "Biased" seeds ran with
a temporary change of the scenario: membership changes in every seed at twice the rate, or 900 ms on
every link with more faults. The membership bias failed 12 of 3,000 seeds where the normal mix failed 7
of 9,000, so it is the faster way to hunt.

## Faults in the product

| Seeds | Invariant | Cause | Fix |
| --- | --- | --- | --- |
| 79, 288 | `QUIESCENCE`, `TIMELY_CONVERGENCE` | Two hosts that dialed each other each closed the session that it had opened, forever. No fault was needed. | Both keep the session that the greater id opened. |
| 21, 66, 126 | `TIMELY_CONVERGENCE` | Two clones counted as one node of the topology, so the second never had an active session. | A random instance id in each route. |
| 113, 196 | `TIMELY_CONVERGENCE` | Switching and bridging took more round trips than the budget has. | [A redundancy window](topology.md). An unconfirmed connection ends after 4.25 s instead of 10 s. |
| 771, 947, 1078, 1177 | `NO_LOST_WRITE`, `JOIN_COMPLETES` | A backup, clone or reinstall held a device's key but not the invitation to which new keys were sealed. It reported `caught_up` with rows missing. | Such a device gets keys sealed to itself. |
| 1143 | `TIMELY_CONVERGENCE` | A device whose admitter was concurrently removed was never told, and kept acknowledging writes. | Its proof is answered with the evidence of the removal. |
| 26, 48, 65, 219 | `EQUAL_WRITES_EQUAL_ROWS` | A joiner applies the commits before its invitation's record last, because that record holds its key. Values that arrived before their `ADD COLUMN` stayed invisible. | Adding a column moves such values into the table. |
| 1690 | `QUIESCENCE` | A host refused a demoted writer's commit, received it from a writer, and never confirmed it. | The refusing session ends when that author's commits arrive. |
| 212, 1194 (biased) | `NO_LOST_WRITE` | An unconfirmed device, with no admin left, reported `caught_up` and no error. | The status names the missing key. |
| 1092 (biased) | `QUIESCENCE` | A donor without the invitation's record served a key that was already a member. The gate could not open, and the join repeated forever. | The request is parked. |
| 2251 (biased) | `NO_EARLY_ACKNOWLEDGEMENT` | A reader erased its commits to rebuild, and then forwarded an invitation without the commits before it. The receiver admitted a joiner that lacked two of the inviter's writes. | A rebuilding reader sends nothing until it has caught up. |
| 1370 (biased), by analogy | none | If the upstream is a reader, a removed writer's accepted commits have no path between two writers. | A device that refuses commits from its upstream activates its sessions with writers. |

The first fix for 2251 was partial: a rebuilt log still has its control records first, so a peer could
hold an invitation ahead of its commits for the rest of a transfer. The gate relied on log order alone. Now
an invitation's record lists the sequence of each writer's commits that the inviter held, and the joiner
checks them itself (`InviterCommits`). The last row has no failing seed of its own.

Seeds 2126, 4785, 5291, 8130, 8388, 8772 and 9308, of 1-10,000, failed `QUIESCENCE` after commit 67511a8: in a
hostless group of more than 16 members, each device replaced its sampled session every 30 s, and stored a
cursor each time. A device now keeps a sample that is connected.

## Review of the checks that were changed after a failure

A model that had written neither the simulator nor these changes compared each with the design.

| Check | Verdict | Now |
| --- | --- | --- |
| Every backlog added three times its transfer time | Too wide. The design adds it once, and only if it does not fit into the budget. | As designed. |
| 2 round trips after any replaced disk, for the rest of the run (seeds 456, 1932) | Not justified. A proof, a frontier and a snapshot request took one round trip each, but they can share a flight. | Removed. |
| 2 round trips after any revocation, for the rest of the run | Not justified. No seed was recorded that needed it. | Removed. |
| 3 s per machine while any link stays cut | Not justified: 130 s for 40 machines with one cut link. A hop costs its delay, because all handshakes can run at once. | The delay of the fastest path for each write, from four hops of 900 ms on. |
| No budget for a device that was ever removed or given a role below admin | Too wide. A reader, or a device that was invited again, is a member. | Only while the records of its own component remove it or leave it unconfirmed. |
| A device that reaches any host need not dial members | Too wide. | Only if that host reaches all the others, as designed. |
| A dial to a cloned key does not count | Justified. I limited it to clones with one address, and seed 21 showed why that is wrong: a peer that is connected to one copy cannot tell a second copy from a new address. | Kept. |
| Late writes of a former writer travel only through hosts and writers | Justified by the rule for removal. | Kept. |
| 6 min to reach quiescence (seed 968) | Justified. No promise covers it, and an endless exchange still fails. | Kept. |
| No join has to end while its donor knows any unconfirmed device | Too wide. | Removed. |
| `FinalCheck.mayAdmit` (a9136d2) | As strict as before. Until c106722 an invitation named only hosts and the inviter, and both still have to admit. The edit exempts only the writers that c106722 added, for invitations that they may not admit. | Kept, in `QuiescenceCheck`. |
| Five relay tests (93868bb, 195584a) | As strict as before, by reading the diffs. No assertion, timeout or payload changed, and the faults still act on the same socket. Only the route to the relay changed, because it now routes by the signed address; a new test covers that. | Kept. |
| Seeds 31422 and 96704 expected `caught_up` | The check was wrong. In both, a device joins during the revocation of its invitation, and the only admin is erased. The device gets no new key, so it cannot know that it is current. The check excused it only if a row was missing. | It must report `AWAITING_CONFIRMATION` either way, and no connected admin may be left. |

With the allowances removed, 4 of seeds 1-3,000 had a heal of 10.2-12.6 s. The simulator had also run hosts without
their host list polls, so the path on which a host defers its sessions had never run. It failed in seed 405.

Four of the new, narrower checks then failed on behavior that the design requires. A second model checked the
first three corrections.

| Seeds | The check demanded | Correction |
| --- | --- | --- |
| 987 | A direct hop between two devices that each need only their host | That hop counts as the route through the hosts. |
| 303 | Equal tables for equal writes, although a control record can now void a `DROP` | Such devices must also hold equal control records. |
| 769, 14915, 20976 | Every write after a void deletion, although a clone of the removing admin had confirmed it | A stated condition. Unsent writes are lost in that case. |
| 17461, 28574, 38994 | The 10 s for, or through, a device that its neighbor must refuse as removed | Exempt while the records of both remove it. |

## Faults found with the wider workload and the strict budget

| Seeds | Invariant | Cause | Fix |
| --- | --- | --- | --- |
| 27677 | `ATOMIC_UNFORKED_TABLES` | A reader that rebuilt from a demoted founder refused the founding schema, accepted later commits, and showed only their other tables. | No commit is accepted from such a peer before the founder's first. |
| 405, 6758 | `QUIESCENCE` | A host that already held a device's entries opened no session to the other hosts, so `replicated` never became true. | A request for a majority opens them. |
| 13649 | `QUIESCENCE` | A former owner that its own log never named was refused by the owners, and repeated its handover forever. | It erases its copy. |
| 1166, 1578, 1713, 18447 | `JOIN_COMPLETES` | A limited invitation waited forever for admitters that had been replaced. | It is rejected as expired. |
| 9517, 62027 | `JOIN_COMPLETES` | Only the joiner knew of its own departure, so the donor wrote no admission, or a void one. | The request names ended grants; a void invitation is rejected. |
| 8704 | `JOIN_COMPLETES` | An admission with an invitation that lacked the present key triggered no grant. | It now does. |
| 18228 | `DELETION_IS_FINAL` | A member kept a deleted log after the 30 days. | Its delivery check was corrected. |
| 356, 3308 | `QUIESCENCE` | The repair of a chunk was requested forever after its snapshot had been replaced. | Obsolete requests end. |
| 6156 | `QUIESCENCE` | Two adjacent corrupt entries were repaired in reverse order, and the replica reloaded forever. | Repairs run in log order, and check their neighbors. |
| 12863 | `TIMELY_CONVERGENCE` | A peer answered no repair request before the admission that followed the corrupt entry. | A proof of membership suffices. |
| 450, 4462 | `QUIESCENCE` | The replay after a void deletion met a corrupt entry, and failed at each reconnect. | The item waits for its repair. |
| 11063, 14160 | `NO_EARLY_ACKNOWLEDGEMENT` | **My first version of that fix** let a gate open while such an item waited. It was caught before it was merged. | The gate waits too. |
| 3226, 3918, 7094 | `TIMELY_CONVERGENCE`, never | The chunks of a pushed snapshot were sent only at the next unrelated event. | They follow the offer. |

### Late heals

At 900 ms, detection, connection, handshake and two hops leave 1.6 s. So any further round trip is too much, and
each cause below was one.

| Seeds | Heal | Cause | Fix |
| --- | --- | --- | --- |
| 679, 842, 1324 | 52-61 s | One background end made both ends use the 60 s timeout. | Heartbeats are slow only if both ends ask. |
| 58098, 58323, 58637 | 13-18 s | Behind a one-way cut, a host never heard that its device was in the foreground again, and its frames kept the connection open. | Frames that still announce slow heartbeats are no sign of life. |
| 7842, 42346 | 10-13 s | A stall before a large frame raised the timeout to 15 s. | The connection stays, but is suspect after 2.25 s. |
| 2935, 9207, 5930 | 10.2-10.5 s | The sender behind a one-way cut learned of it only after 3.4 s. | On slow links both ends suspect it 1 s earlier, and dial. |
| 456, 1932, 987 | 10.4-13.7 s | Proof, frontier and snapshot request took a round trip each, and the responder sent nothing before the admission. | They share flights, and the responder sends after the proof. |
| 42524, 65330 | 10.7-11.3 s | A clone's cursor was void, which cost a request for the frontier. | After a fault, up to 32 tips are sent whole. |
| 50921, 70438 | 10.5-11.5 s | A false assumption was sent late, or lay inside the receiver's snapshot. | It is sent at once; a proof names the chains that it cannot verify. |
| 38619 | 10.8 s | A stream moved to the peer's connection just before its own attempt was answered. | It waits for that answer. |
| 39750 | 10.6 s | A device refused its upstream's 100 KB while it dialed a better one. | It waits only from 256 KB on. |
| 7875, 3100, 16302, 18297 | 10.4-17 s | A session over a one-way link became the upstream, and ended the search for members. | It is suspect after 2 s, and the search goes on until it answers. |
| 78893 | 10.8 s | A corrupt control record was fetched from a peer. | It is restored from its local copy. |

Tried and dropped: sending tips instead of a hash to every fallback host. It saved a round trip, but all three hosts
then sent the backlog: 130 KB for 40 KB of commits, and 33 KB for an empty reconnect with 110 authors.

The fixes were measured in batches, mostly on new seeds, so the gain of a single one is known only from its seeds.

| State | Seeds | Late heals |
| --- | --- | --- |
| Allowances removed | about 6,900 | 19, of which 11 from background mode |
| Slow heartbeats, and the new topology | about 8,400 | 11 |
| Suspicion; sending after the proof | about 6,000 | 7 |
| Whole frontiers; waiting for the own attempt | about 9,400 | 3 |
| Mode change | about 11,200 | 2 |

Seeds 23760, 23912, 24076, 24295, 26442 and 28778 failed on one intermediate commit and passed when I came to them,
so their causes were not established. That also holds for most of the other seeds that `regression-seeds.csv` labels
only as a late heal; its other labels were assigned by symptom where this file does not name the seed.

## The first 100,000 seeds

Seeds 1-100,000 on commit e23cdf5 left these failures, which have been fixed since.

| Seeds | What happens |
| --- | --- |
| 41322 | 11.3 s. A device sends about 600 KB at 1 Mbit/s to a peer that lacks about 40 KB of writes. |
| 47124 | 10.2 s. Streams move from the relay to direct connections during the heal, and the routes change repeatedly. |
| 54785 | 11.6 s. All three hosts restart at the heal, and a clone reaches the only useful one after 8.6 s. |
| 33632, 82937, 94664, 95549 | 10.3-11.2 s, with at least three hosts and cut links. Not analysed. |
| 48151, 48711, 93601 | A device keeps a deleted group's encrypted log. In the first two, its sessions with other members close before the 10 s that it waits for. |
| 80669 | A former host keeps dialing another former host, which refuses it. Each refusal left the replica idle, and its unloading aborted the handover before it had a result. A pending handover now keeps it loaded. |

Seed 91643 of that run is fixed: a host's snapshot had a corrupt chunk that no peer held any more, so a join never
ended. Such a snapshot is now deleted after five requests. [Corrupt records](corrupt-records.md) has the other cases.

## Failures that became stated conditions

Each is behaviour that the design intends or cannot avoid. [The manual](../docs/simulator.md) has the
exact wording.

| Seeds | What happened |
| --- | --- |
| 81, 2184, 10136, 13195; 4848 (biased) | Late writes of a removed or demoted device stay on it, stop at a reader, or arrive after their successors. |
| 874; 1009 (biased) | A reader that holds such a write erases its tables and syncs again. |
| 12842 | Two clones of a group's only admitter each admitted a device with a single-use invitation. |
| 968 | In a mesh of 31 devices, moves from the relay to direct connections outlasted the 72 s that the check allowed for quiescence. Probes back off to 5 min, so the check now allows 6 min. |

## Second review of the exemptions

A model that had written none of the simulator compared every exemption with the promises and the design. Most were
right in kind but too wide: one revocation or replaced disk excused every device for the rest of the run.

| Exemption | Verdict | Now |
| --- | --- | --- |
| The writes of a device that was *ever* removed, demoted or unconfirmed may stay on it | Not justified. It must deliver them once it is invited again, and an admin that becomes a writer loses nothing. | Only while the records of some running replica deny it. |
| Those writes may follow their successors, or a joiner's gate | Justified: readers cannot vouch for them. | Kept. |
| After any revocation, any reader may lose any rows | Too wide. Only a reader with a refused entry rebuilds, and a device always reads its own writes. | Only after a recorded rebuild, and never its own writes. |
| Nothing is durable during a second join | Not justified for own writes. | Own writes are checked in every state. |
| Any synced device may become `READ_ONLY` or `REMOVED` if the seed changes members | Too wide. | Only if records give it that role, or restrict it. |
| No row check while a predecessor is missing | Too wide: a commit is atomic in any order. | Atomicity is always checked. The checks that need all predecessors are still skipped. |
| A device with any corrupt record may reload | Not justified: a reload fails the writes in flight. | Removed. |
| Any revocation justifies any rejected join | Too wide. | Only one of its invitation, inviter or device. |
| Any replaced disk, or the mere feature `FLEET_CHANGES`, may expire a limited invitation | Too wide. | Only an admitter's disk, a wrong clock, or an actual change of hosts. |
| Any restored or cloned device may exceed a use limit; so may two losses of one host's disk | Too wide. A sole admitter cannot detect its own restore, but others are irrelevant. | Only the inviter's disk, or a majority of distinct hosts. |
| After any host's disk loss, a former host may erase a last copy | Too wide: all owners confirm a handover. | Only after as many losses as a group has owners, or a truncated log. |
| Corrupt last copies become readable at a heal | Not justified. | Removed; see [corrupt records](corrupt-records.md). |
| A clone of the removing admin may confirm a void deletion | Not justified: it lost acknowledged writes. | Removed, with a fix of the product. |
| Connected means both directions and a known address; a dial to a clone does not count; a device on a sufficient host need not dial | Justified. The last is the design's rule. The check assumed the best-ranked host, but the rule names the actual upstream (seed 206973). | Kept, and corrected. |
| A write may be lost with its last copy | Justified. | Kept. |
| No budget for a removed, unconfirmed or refused device; 12 min in the background | Justified: the first are no members, and the design allows a long backoff for the last. | Kept. |
| A backlog, or four hops of 900 ms, extend the budget | Justified: the design adds the first, and the second exceeds 10 s without any processing. | Kept. |
| An unconfirmed device without an admin may lack rows; a deleted log may stay | Justified by the rules for keys and for void deletions. | Kept. |

Of the narrower checks, only the one for own writes failed: seeds 20567, 50596 and 51162, in which a demoted writer showed
no rows during its rebuild. It now keeps its tables until the rebuild ends.

| Later seeds | Cause | Fix |
| --- | --- | --- |
| 17194, 18117 | A machine with 32 or more peers requested an alignment of heartbeats forever. | At most three requests per connection. |
| 17650 | A device tried to record its departure although its log did not list it, and threw. | Fixed in `ReinstatementProbe`. |
| 201744 | A rebuilding reader took its own commits for those of a clone, and never confirmed a deletion. | It ignores them during the rebuild. |
| 11958, 34238, 80091 | The check was wrong. A host held writes in a snapshot whose tip the ledger did not know: an unacknowledged write, or a commit that the product wrote by itself. | The ledger records such entries and their parents. |
| 7176, 18996 | The check was wrong. After a void deletion, it misjudged when a truncated log had been replayed. | It waits for the rows that some log still holds. |

## Exemptions that lasted for a whole run

Several checks still depended on a flag that one event set for good, or asked the product what to expect.

| Check | Was | Now |
| --- | --- | --- |
| `TABLES_DIVERGED` | Off after any truncation | No exemption for truncations |
| The gate | Ignored every write of an author that was ever restricted | Only its refusable writes, and only if the inviter is no writer |
| The gate | Ignored every undeliverable write after any truncation | Only those of an author with a replaced disk |
| Causal closure | Ignored the same authors; off while the product listed any unapplied item | Per write; an unapplied item needs a missing key, a corrupt record or an outdated release |
| Cells, and equal rows | Off while any predecessor was late | Off for the rows that the late write can change |
| A reader's rows | Any could vanish once the product had recorded a rebuild | Only refusable writes |
| A former host's erasure | Off after any truncation, or as many disk losses as owners | Per write, if that many other hosts had stored it |
| Use limits | Off for all invitations after the admitters' disk loss | Only for those that existed then |
| A limited invitation's expiry | Allowed after any machine's clock jump | Only the inviter's or a host's |
| A deletion's receipts | Off for all devices after any replaced disk | Only for that disk's key |
| Who must erase | `Deletions`, which is under test | `ErasureRules`, written from the manual |
| Who is removed, unconfirmed or revoked | Whatever `Membership` said | Bounded by `RevocationLedger`, which records the workload's actions |

`RevocationLedger` is an upper bound, and no second implementation. Using that bound alone would widen most exemptions, because it
cannot tell which of two concurrent removals is void. So a state of the product relaxes a check only together with an independent fact:

| The product reports | The simulator also requires (`ExemptionFacts`, `RevocationLedger`) |
| --- | --- |
| A device is a reader | The workload invited it, or a linked device, as one, or made it one. Before, any removal or promotion of it or its inviter sufficed, and another machine's opinion was unchecked. |
| An inviter or a confirming peer is no writer | That, a revocation that can affect it, or no stored admission of it |
| A joiner is removed or awaits a confirmation | A revocation that can affect it |
| Detached items | Damage on that machine, an invalid snapshot, or a possible reader after a revocation |
| An item waits for a key | A stored key to which no stored share of the device or its invitations leads |

Seeds 1-6,000 then had 27 failures, with the new faults and with that day's changes of the product.

| Seeds | Cause | Outcome |
| --- | --- | --- |
| None; found while narrowing the gate's exemption | A reader passes an invitation to a host, without a late commit that the inviter had accepted. The gate opened without it. | An invitation also lists former writers. |
| 2141 | After a truncation, a demoted writer reported its unsent commits as `replicated`, and could forget them. | Its detached commits count as unreplicated. |
| 99, 625, 734 and five more | A device replaced a corrupt entry by its own invalid snapshot, and never built another. Every join stalled. | It verifies its own snapshot first. |
| 3858; 2939, not analysed | A member that held every write reported an invalid snapshot for good. | The error ends with a later snapshot. Not replayed. |
| 308, 674, 1577, 3077 | An outdated device applies the commits after an unknown one. One of their tables may not exist yet. | A stated condition. |
| 1420 and five more; 2768, 2826, 5331 | The checks did not yet know that an erasure needs a peer's clock, and `replicated` an adjacent writer with another key. | Corrected. |
| 466, 3100, 4214 | Heals with cut links took 10.5, 39.3 and 10.7 s. Seed 3100 fails with the earlier checks too. | Not analysed. |

Seeds 1-3,000, with the UDP transport and large groups, then had 35 failures. Two concerned these checks. In seed 1999 a
detached commit returned to the log at a later position, and a confirmation of its old position counted for it; the
status now withholds that position. In seed 789 the check took the founder for a reader, because its key had redeemed a
reader's invitation. The others were 18 in the expiry scenario, 10 late heals, 4 stalls and one with damaged rows.

## Review of changed checks

A model that wrote none of them read each change to an existing test or check after commit ba751ef0. The verdicts are model-labelled.

| Change | Reason | Verdict |
| --- | --- | --- |
| `JOIN_COMPLETES` exempts a group with no writer left | Ending that join would deliver deleted values. | Right, but too wide: one invalid snapshot discounted all, and no requirement was needed. **Tightened** to that author's snapshots, and a stored invitation that requires one. |
| `QUIESCENCE` counts bytes by key | A joining clone's dials were charged to its twin. | Right, but it also ignored what the twin received. **Tightened** to each receiver. |
| `waitUntilQuiet` runs at least 10 s | A dial within the promised time is silent. | Right: it had demanded 6 s. No timeout changed. |
| `ProbeGroup` resets a directory dated in the future | A sole host [cannot decide that](use-limits.md#a-data-directory-that-is-dated-in-the-future). | Too wide for one of three hosts. **Tightened** to a possible majority. |
| `NO_DELETED_VALUES` counts only the commits that the invitation names | A repair reattaches later ones. | Right scope, but the product named them, so an invitation without a requirement passed. **Tightened**: it also counts each write that the ledger shows as overwritten on the inviter. |
| `NO_KEY_AFTER_REMOVAL` skips a write that a removal directly follows | It read the key of the next write. | Looser. **Tightened**: it checks the stored entry's key against the records before it. |
| Voidable joiners must be concurrent with a revocation | | Stricter. |
| `WRITABLE_ONCE_SYNCED` accepts a removal by one replica's records | A proposal can remove a device until the witnesses answer. | Right; the ledger still bounds it. |
| A reader that rebuilds gets no longer heal budget | | Stricter. |
| A device can read its own invalid snapshot | No release writes a format that it cannot read. | Right. |
| `JdbcTest`: `PRAGMA foreign_keys = OFF` passes in a transaction | SQLite ignores it there. | As strict: the refusal is asserted under auto-commit. |
| `SqlRefusalTest`: RENAME, a generated column; `SnapshotTest`: version 4 | The former inputs became valid. | As strict: each has another refused input. |
| `StreamingTest`, `SearchIndexTest`, `JdbcToolsTest`, `HostResolverTest` | New behaviour. | Stricter. |
| `ParallelConnectionTest`: 24 connections; `EventLoopChooserTest` | The tested policy changed. | As strict: both still assert exact counts. |
| `SnapshotInstallationTest` cuts off the founder | The stalled joiner now fails over within 1 s. | As strict: the same rows must be installed during the stall. |
| `JOIN_COMPLETES` also counts writers at the invitation's relays; `RouteTest`; `SlowStartTest` | New behaviour. | Stricter, or the same assertion on a longer transfer. |
| `FanOutTest` waits 3 s instead of 1 s | Its links now lose packets. | It no longer covered a lossless link. **Tightened**: that case has its 1 s again. |
| `LostRecordTest` corrupts an item outside the cache | A cached item is never read from the disk. | As strict: the same assertions. |

With invitations that never require a snapshot, 4 of seeds 1-12 now fail `NO_DELETED_VALUES`.

## Late safety failures

| Seeds | Cause | Outcome |
| --- | --- | --- |
| 1110632 | A reader's rows were the last copy of a corrupt commit. It compared digests at a frontier without that commit, and reported `TABLES_DIVERGED`. | It compares none while its tables hold a detached item. |
| 1018870, 1107158 | A stale peer had sent excluded commits. A replay with a corrupt snapshot applied them without their tombstones. | They wait for the snapshot. |
| 1033724 | One of two clones refused a commit that the other held. A reader discarded and fetched it forever. | A clone counts as another peer. |
| 1110600 | A host stored an unconfirmed key link without a session, and so did not pass it on. | It syncs with the other hosts. |
| 1107389 | The deletions that an invitation requires were destroyed. No machine can tell that from a holder that is offline. | The reader [states that its tables hold them](bugs/reader-stalls-after-lost-snapshot.md). |
| 1009264 | The check was wrong twice. A clone's fleet change, concurrent with the deletion, added hosts that `ErasureRules` did not count. And the retention period ended only on the machines that the admin had known, so the new host's clock did not confirm it. | `ErasureRules` requires a receipt from each host that a stored list names, which also replaces its exemption of every group with a host change. All clocks advance. |
| 91000907 | The check was wrong. An erased reader kept its key and redeemed a writer's invitation, which [changes no role](../docs/membership.md). | `JOIN_COMPLETES` accepts that refusal if the donor has the lower role for that key. |
| 38000165 | The check was wrong. An unconfirmed device's entry became corrupt before its key arrived, so it showed later writes without it, and was not caught up. That exemption ended at the log's truncation, a second before a snapshot brought the write. | It lasts while that truncation's items are detached. |
| 1207909 | Several writers in turn discarded an invalid build, and offered their old snapshot. After each answer the host waited for its 10 s timeout, so `replicated` stayed false for longer than `QUIESCENCE` waits. | While an invitation is unserved, a host backs off from 50 ms after an answer, as a device does after its own build. Doing so only if the current snapshot is unchanged failed: an old one of equal weight replaces it. |
| 1210316 | A reader held a snapshot, and after it two of its own earlier commits that were inside it. A new host could not prove that, refused them, and so confirmed nothing further. | The reader compares its tables with the snapshot, and skips such commits. A host cannot skip them by sequence, because they could be a fork. |
| 1302021 | An empty host got a snapshot from one device, and then the whole chain of a former writer from a reader. It refused the commits before the snapshot's tip for the rest of the session. | It withdraws a refusal once the parent hashes lead to a commit that it holds. |
| 1301186 | Each peer of a device had reported its time before proving its membership. The device dropped those reports, so its retention period started only with the next session. | A report counts as soon as its sender is trusted. |

## Open liveness failures

These seeds fail on commit 8f49daf2. Only the first cause was confirmed by an experiment; the others were read from traces.

| Seeds | Invariant | Finding |
| --- | --- | --- |
| 2091668, 2042864 | `QUIESCENCE` | `VirtualConnection` answers data for a closed socket with no reset. After a long stall, connections that both ends had closed still held 3.7 and 21.8 MB for links of 1 Mbit/s. With those buffers discarded at the heal, both seeds pass. The first guess, a collapsed congestion window, was wrong. |
| 2046545 | `QUIESCENCE` | Two relayed devices at 900 ms, one without UDP, each report a stall and dial again every 3.8 s. Each dial ends a session of the other. Every heal met its limit, and both end caught up; the loop costs about 430 payload bytes per second. 400 directed runs reproduced it neither there nor on the final code, so it may remain, and has no test. |
| 2021616 | `QUIESCENCE` | A former host with an erased disk dials another former host every 8.6 s, which refuses it as no member. It holds only the founding record, and a host dials while it has a parked join. Those joiners wait for an invitation that a removed device never delivered. The retry is intended, and breaks no promise. |
| 2012397 | `JOIN_COMPLETES` | The only writer was restored to a time before it added the hosts and invited. It dials no host, and the hosts need its snapshot. [Open](bugs/join-awaits-restored-writer.md). |
| 2042452 | `JOIN_COMPLETES` | The inviter was erased, and the host truncated its corrupt log. It parks the joiner, because it lacks commits that the inviter held. No member remains and the last copy is destroyed, so an open gate would break promise 2. |
| 2084104 | `JOIN_COMPLETES` | The joiner awaits a content key. Two devices were erased, and the only synced one is unconfirmed. The joiner used a revoked invitation, and no confirmed member remains to grant a key, so no promise applies. |

## Planted faults

Seeds 1-100 with each patch of `dundb-rig/planted-faults/`, shortly before commit fda1110.
`PlantedFaultsTest` checks that the patches still apply.

| Patch | Failing seeds | Invariants |
| --- | --- | --- |
| `gate-checks-only-founding-record` | 3 | `NO_EARLY_ACKNOWLEDGEMENT`. At first only 1 of 200 failed: devices were queried only at workload steps, when the histories had usually arrived. The gate is now checked in the millisecond in which it opens. |
| `random-genesis` | 11 | `ATOMIC_UNFORKED_TABLES` |
| `skipped-entry` | 87 | `TIMELY_CONVERGENCE` 62, `JOIN_COMPLETES` 24, other 1 |
| `acknowledgement-before-fsync` | 27 | `READ_OWN_WRITES` |
| `entry-id-without-hash` | 24 | `CAUSAL_CLOSURE` 19, others 5 |

Three later patches ran on the seeds that enable their fault.

| Patch | Failing seeds | Invariants |
| --- | --- | --- |
| `unverified-snapshot` | 5 of 29 | `NO_EARLY_ACKNOWLEDGEMENT`. Disabling only a member's verification failed none of them. |
| `skipped-unknown-format` | 18 of 24 | `CAUSAL_CLOSURE` 9, `NO_EARLY_ACKNOWLEDGEMENT` 5, others 4 |
| `reader-confirms-replication` | 1 of 40 | `REPLICATED_SURVIVES_REMOVAL` |

## Cost

9,000 seeds took 392 s on 8 cores of a shared machine: 0.34 CPU-seconds per seed, replays included,
against an aim of 0.1-0.2. The profile is flat. About half of the samples are inside SQLite, and signature
checks are a fifth of the rest. Real tables and real cryptography were kept.

With the wider workload, 3,000 seeds took 0.41 CPU-seconds each on the VM, an eighth of it in the JIT compiler. Zstandard
at level 15 on incompressible rows was 11%, and the simulator's own queries were 4%.

An attempt to halve the cost failed, because the profile has no peak. After the JIT's warm-up, which takes about 140
CPU-seconds per JVM, SQLite has 29% of the samples, the simulator's observations 7%, and no method of the product more than
5.2%. A shared cache of verified signatures cut entry verification from 4.5% to 1.9%. Files were already in memory. With
the parallel collector and huge pages, 5,000 seeds took 0.385 core-seconds each on a busy VM. The rest is the product's own
work: triggers, commits, and opening and closing files.

Two JVMs with different identity hash modes (`-XX:hashCode=0` and `2`) gave the same trace hash over 30
seeds.

## Failures of 8f49daf2 that were not replayed

**70 of the 100,000 seeds from 2,000,001 on fail** on commit 8f49daf2. The causes of five are fixed; these remain:

| Invariant | Seeds | Cause |
| --- | --- | --- |
| `TIMELY_CONVERGENCE` | 2056381, 2058015, 2060004 | The heals had not ended 60 s after their limit. The second is [fixed](bugs/snapshot-hides-readmission.md); the others are [open](bugs/relayed-members-not-dialed.md). |
| | 55 others | Not diagnosed. Half of them ended within 12 s. Earlier ones mostly had a large backlog that [several slow hops store and forward](heal-slack.md#what-remains). |
| `QUIESCENCE` | 2042864, 2091668 | The virtual network lets a closed connection drain its buffer. |
| | 2021616, 2046545 | Two former hosts, or two relayed devices, keep dialing each other. |
| `JOIN_COMPLETES` | 2012397, 2042452, 2084104 | No machine that the joiner may use has the snapshot, the commits or the key that it needs. |

Most of the diagnoses above rest on traces alone. On commit fa166832, which has
those fixes, 2 of the 6,000 seeds from 3,000,001 on fail, each with a heal of 12 s. One earlier seed never converges:

- 608575, on commit 22c5d19f: two devices removed each other, and the loser's last write is
  [under a key that it withheld](../docs/threat-model.md#exact-conditions).

## Commits 81b4c697 and ffe5a412

**18 of the 20,000 seeds from 9,300,000 on fail** on commit 81b4c697. None of them loses a write or acknowledges one early.

| Invariant | Seeds | Result |
| --- | --- | --- |
| `TIMELY_CONVERGENCE` | 9303164, 9304097, 9305188, 9307033, 9308732, 9312360, 9313299, 9314818, 9316720, 9316975, 9319259 | Not diagnosed. The heals took 10.1-18.0 s. |
| `RESTORE_KEEPS_MEMBER` | 9301094, 9309439, 9314373 | [Fixed](bugs/removed-copy-copied-again.md); they pass on the present code. |
| `QUIESCENCE` | 9300367, 9306975 | Not diagnosed. An idle group still sent messages. Both pass on the present code. |
| `JOIN_COMPLETES` | 9316185 | Not diagnosed. A joiner whose inviter's disk was erased stays at `AWAITING_KEY`. |
| `WRITABLE_ONCE_SYNCED` | 9319821 | A synced device joins again after a clone with its key has left. In seed 13004037 of commit eed5cdcd, it begins that join in the instant in which a host shows it the departure. Not fixed. |

Seed 10428 fails `TIMELY_CONVERGENCE` on commit ffe5a412: a partial heal with one-way cuts, a cloned device and added hosts takes 13.2 s. The only path leads through two hosts
that had never stored the group. Over TCP each needs a connection, a proof and a catch-up, 6.7 s for the first and 4.2 s more for the second. That is more than delay and transfer alone.
Seed 39201200 had a heal of 13.9 s on commit 350da6ba, with UDP blocked. Its author and its receiver both reconnect over TCP, and exchange a hash before their tips, so a large commit reaches the first host
after 8.2 s. Neither seed is fixed.

## Seeds with all features of this release

| Commit | Seeds | Failures |
| --- | --- | --- |
| 7a485dab | 3,000 from 90,000,000 | Late heals 90001386, 90001951 and 90002193 |
| 1fdf3eae | 3,000 from 91,000,000 | Late heals 91001606 and 91002219; 91000907 was an error of the check |
| c1febef4 | 2,000 from 91,003,000 | Late heals 91003273, 91003866 and 91004528. In 91003667, 91004181 and 91004282 an attachment lacked its second copy; they pass after later fixes, but were not traced. |
| 2f0f72d1 | 1,500 from 91,005,000 | Late heal 91005235; in 91005807 a cloned device stays unreplicated |
| This release, before its last fix of fleet moves | 2,000 from 92,000,000 | Late heals 92000624, 92000813, 92001640, 92001908 and 92001925, of at most 15 s, and 92001780, of 30 s. None was traced. |

Late heals were 0.1% of the first 9,500 seeds and 0.3% of the last 2,000, so the latest changes to dials and rate control may have added some.
