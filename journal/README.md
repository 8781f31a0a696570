# Journal

Each file `bugs/NAME.md` records one bug: its finder, symptom, cause, fix, test and cost. Each file below records one design
decision: the options that were tried, their numbers, and what failed.

## Joins and objects

- [Where a classroom's CPU goes](classroom-cpu.md)
- [A classroom's uplink](classroom-uplink.md)
- [A classroom's joiners pull their snapshot](classroom-joins.md)
- [The first join in a new JVM](cold-start.md)
- [From the start of a process to the first write](process-start.md)
- [Dormant groups](dormant-groups.md)
- [What the correctness fixes cost a join](join-cost-of-fixes.md)
- [Fetching objects](object-transfer.md)
- [The one-flight join, and hedging without a delay estimate](one-flight-join.md)
- [A join on a phone's budget](phone-budget.md)
- [An atomic snapshot merge: compare in slices, and merge a large difference into a copy](snapshot-atomicity.md)
- [Conflicts in a snapshot merge](snapshot-conflicts.md)
- [Snapshot encoding: typed columns and a shared vocabulary](snapshot-encoding.md)
- [The goals of snapshots, and what stands in the way](snapshot-goals.md)
- [Snapshot installation: chunk by chunk, with stored progress](snapshot-installation.md)
- [Comparing digests, deleting old snapshots, and resuming](snapshot-lifecycle.md)
- [Reusable snapshot chunks: cut by the time of insertion](snapshot-partitions.md)
- [Invitations and catch-up on reusable snapshots](snapshot-transfer.md)
- [Compaction: verified checkpoints in a log that keeps its positions](compaction.md)
- [Could the frontier replace tombstones?](tombstones.md)
- [Finding a writer that the invitation does not name](writer-lookup.md)
- [A classroom joins a founder on a slow uplink](founder-redirects.md)

## Transport

- [One-way heartbeats](heartbeats.md)
- [A relay's capacity, fairness and authorization](relay-capacity.md)
- [Multiplexing, redialing and failure detection](link-multiplexer.md)
- [Choice of the transport](transport-choice.md)
- [Own event loops, and the transport's cost on a host](transport-event-loop.md)
- [Live commits on a root's uplink](transport-fan-out.md)
- [Heals and reconnects on the UDP transport](transport-heals.md)
- [What an idle or cut-off device sends](transport-idle-cost.md)
- [The Noise library, and the cost of a handshake](transport-noise-library.md)
- [Rate control on UDP](transport-rate-control.md)
- [The relay protocol](transport-relay.md)
- [Repair symbols](transport-repair.md)
- [WebSocket, LAN discovery and fuzzing](transport-restricted-networks.md)
- [Resuming a transfer after an outage](transport-resumption.md)
- [What the review of transport version 2 found](transport-review.md)
- [Sessions, paths and relays](transport-sessions.md)
- [Joins without UDP](transport-tcp-fallback.md)
- [Heals without UDP](transport-tcp-heals.md)

## Sync and topology

- [What no status or gate can provide](status-limits.md)
- [From the first packet after a cut to visible rows](catch-up.md)
- [Who sends the backlog of a partition](backlog-sources.md)
- [Entry ids, ancestry and frontiers](entry-ids-and-frontiers.md)
- [Slack in the heal budget](heal-slack.md)
- [When a returning host may answer](host-catch-up.md)
- [Groups without hosts and classrooms: each goal and its measurement](hostless-goals.md)
- [The last seconds of a heal](late-heals.md)
- [Finding the other members without a full mesh](member-search.md)
- [Neighbors on hash rings, and ranges that the receiver pulls](neighbor-rings.md)
- [Bytes and time of a reconnect](reconnect-cost.md)
- [The packages of replication](replication-packages.md)
- [What the status may claim](status-claims.md)
- [One-round-trip sync](sync-protocol.md)
- [Topology: a forest of upstreams with passive sessions](topology.md)

## Damage and repair

- [A corrupt record that no peer holds](corrupt-records.md)
- [A false claim of a later format](later-formats.md)
- [Merges past the limits](oversized-merges.md)
- [Detecting and repairing damaged tables](table-repair.md)
- [Limits of tables and files that are no bugs](table-limits.md)

## Membership and security

- [Two releases in one group](feature-levels.md)
- [What a former member costs](former-members.md)
- [Keeping deleted values from later members](deleted-values.md)
- [Deleting a group](group-deletion.md)
- [Closing invitations that have ended](invitation-closure.md)
- [Expiry with one wrong clock](invitation-expiry.md)
- [Commits that arrive after their author's removal](late-entries.md)
- [Membership as a function of the record set](membership-resolution.md)
- [Limits of membership that are no bugs](membership-limits.md)
- [A new key for a restored device](restored-device-keys.md)
- [The clock of a retention period](retention-clock.md)
- [Invitations and recovery keys on a device's disk](stored-secrets.md)
- [Use limits](use-limits.md)
- [Records that override seniority](witnessed-records.md)
- [Accounts: one public key in every group](accounts.md)

## Hosts

- [What a stored byte costs on a host's disk](host-disk-amplification.md)
- [The operator's orders, and the list of groups](operator-orders.md)
- [What a host spends its CPU on](fleet-capacity.md)
- [Throughput at twice a host's capacity](fleet-overload.md)
- [Admission control](admission-control.md)
- [Congestion collapse, and the backoff of devices](congestion-collapse.md)
- [Congestion in front of a host](handshake-throttle.md)
- [Loading a head record](host-head-cache.md)
- [A congested link between two hosts](host-stream-congestion.md)
- [A region's events on one machine](region-local-runs.md)
- [Failover between hosts](host-failover.md)
- [One retry budget per device](retry-budget.md)
- [Sessions that outlast an outage](kept-sessions.md)
- [Repair and rebalancing without a master](fleet-repair.md)
- [Zones](zones.md)
- [Placement, and comparing millions of groups](bucket-digests.md)
- [A load generator for a whole region](load-generator.md)
- [Where a fleet's CPU time goes](fleet-costs.md)
- [A region on separate machines](region-runs.md)
- [Hosts of version 0.1.0 under load](fleet-capacity-0.1.0.md)
- [A host's CPU time over UDP](host-cpu.md)
- [A host's threads, and its group commit](host-threads.md)
- [The head record](host-head-record.md)
- [Joins, failovers and restarts without the engine](host-head-join.md)
- [Repairing missed entries without sessions](host-tail-repair.md)
- [Owners that differ, without sessions](host-reconciliation.md)
- [What a region's mix costs a host](host-region-mix.md)
- [One replication stream per pair of hosts](host-replication-stream.md)
- [What each step saved a host, and what is left](host-join-cost.md)
- [Host storage engine: RocksDB, not SQLite shards](host-storage-engine.md)

## Testing and measurement

- [Runs of the fault test](fault-test-runs.md)
- [Review of the weakened checks](weakened-checks.md)
- [Baseline](baseline.md)
- [The final measurements](final-measurements.md)
- [Earlier measurements](earlier-measurements.md)
- [The time of `.ci/run`](build-time.md)
- [Figures of 0.1.0 on the byte-level link](byte-level-figures.md)
- [Design review](design-review.md)
- [Design of the fault test](fault-test-design.md)
- [Findings of the fault test](fault-test-findings.md)
- [Independent check of the promises](independent-check.md)
- [Link emulator](link-emulator.md)
- [Runs on more than one machine](many-machines.md)
- [Mutation testing](mutation-testing.md)
- [Packet-level links](packet-links.md)
- [Which test protects which safety fix](safety-fix-tests.md)
- [What the simulator found](simulator-findings.md)
- [The simulator on the UDP transport](simulator-udp.md)
- [Fuzzing the sync protocol](sync-fuzzing.md)

## Interfaces

- [Android: lifecycle, network, jobs and push](android-sync.md)
- [The JavaScript client](javascript-client.md)
- [Push: who decides, and who posts](push.md)
- [Attachments](attachments.md)
- [The Android artifact](android-artifact.md)
- [Transactions and callbacks in the client](client-transactions.md)
- [The command line: one code path, and its start time](command-line.md)
- [The HTTP API in bounded memory](http-api.md)
- [JDBC tools](jdbc-tools.md)

## SQL and tables

- [Hashed keys: a second history per table](hashed-keys.md)
- [Limits of migrations and drops](migration-limits.md)
- [Assigned integer keys](assigned-keys.md)
- [Bound dates and decimals, and generated keys](bound-values.md)
- [Change capture](change-capture.md)
- [Counters](counters.md)
- [Generated columns](generated-columns.md)
- [Local tables](local-tables.md)
- [Migrations](migrations.md)
- [Named migrations](named-migrations.md)
- [List positions](list-positions.md)
- [Attempts at the open losses and wrong answers](open-wrong-answers.md)
- [Row state storage](row-state-storage.md)
- [One schema per app version](schema-override.md)
- [Full-text search](search-indexes.md)
- [SQL beside plain SQLite](sql-benchmark.md)
- [One-row commits with peers](commits-with-peers.md)
- [SQL of one member that crashes or freezes another's device](sql-guard.md)
- [The memory of concurrent statements](statement-memory.md)
- [Triggers](triggers.md)
- [UNIQUE and shared CHECK constraints](unique-keys.md)
- [Versions and dropped tables](versions-and-drops.md)
