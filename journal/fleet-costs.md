# Where a fleet's CPU time goes

`bin/bench-fleet costs`: nine hosts of three cores each, and the generator on five others, on an otherwise idle 32-core AMD EPYC virtual
machine, over loopback. Commits 42a1f311 and c305a55b ran alternately, three times each, under the generator of the latter. That
sends the shorter first flight of its own transport, 8.6 packets per reconnect instead of 17.6. With 17.6, one run of 42a1f311 took 2.06 ms.
CPU steal was at most 0.02 cores. The generator used 0.6 to 1.6 cores, and its longest turn was 45 ms, which is in the p99 figures.

## The machine's floors

`dundb rig bench floors`, on one reserved core beside other work:

| Operation | CPU, µs |
| --- | --- |
| Ed25519 signature; verification in Bouncy Castle; in BoringSSL | 27; 87; 55 |
| Verification in AWS-LC, which hosts [now use](host-join-cost.md) | 34 |
| X25519 key generation; agreement in Bouncy Castle; in BoringSSL | 28; 88; 30 |
| A group's owners among 9; among 300 hosts | 3.7; 42 |
| A synced RocksDB batch of 1; 8; 64 commits | 129; 214; 859, in 353; 500; 1,161 of wall time |

So a commit needs three verifications and three appends, 0.14 ms with full batches and 0.49 ms with an fsync each. A reconnect
needs five curve operations, 0.15 ms. A join needs a handshake, about eight verifications and two commits' appends, about 0.5 to 1.2 ms.
None of these includes packets.

## Before and after

Sums over all hosts. Thread times are from the run with the middle total.

| | Commit, 4,000/s | Reconnect, 2,500/s | Join and first write, 400/s | Idle connection, 30,000 |
| --- | --- | --- | --- | --- |
| **42a1f311**, µs | 2,597; 2,486; 2,484 | 2,082; 1,740; 1,862 | 14,795; 12,906; 13,306 | 34.3; 28.9; 31.5 |
| Workers, with the disk | 1,650 | 660 | 7,540 | 1 |
| Network and handshakes | 690 | 1,060 | 4,740 | 25 |
| Compiler, collector, timers | 150 | 140 | 980 | 5 |
| p50 / p90 / p99, ms | 5.1 / 6.5 / 18-28 | 4.7 / 6.1 / 12-30 | 7.9 / 11.7 / 26-37 | |
| **c305a55b**, µs | 1,289; 1,343; 1,341 | 998; 1,114; 1,114 | 8,417; 9,099; 9,509 | 34.4; 30.6; 32.3 |
| Workers | 680 | 370 | 4,580 | 1 |
| The writer and timers, both named `timer` | 310 | 90 | 1,540 | 0 |
| Network and handshakes | 310 | 610 | 2,050 | 30 |
| Compiler and collector | 40 | 30 | 920 | 1 |
| p50 / p90 / p99, ms | 9.5 / 11.7 / 14-16 | 4.0 / 5.3 / 8-9 | 7.7 / 10.4 / 14-18 | |
| Goal, µs | 500 | 400 | 2,000 | 10 |

**All four goals are missed.** The hosts were mostly idle, at 0.1 to 0.6 of their three cores, so the latencies are waiting and not
computing: the generator's poll of 1 ms, fsyncs, and now the batching of commits, which nearly doubles their median. That interval has since
grown from 2 to 4 ms. I did not trace the slowest operations; the generator's own longest turns are as large as their delay.

The low rate per host inflates these costs. At 440 commits a second, a host's batches hold one or two groups, and each of its 1,700 pings a second wakes a
thread. With 100,000 connections on one host, an idle one took 15 µs. A region's host runs at twice these commit rates and 18 times the connections.

## One host beside 100,000 connections

Commit f0baf304, one run of an earlier order of the `host` scenario: 8 cores, and the generator on 12. No steal before the last row.

| Load | p50 / p90 / p99, ms | That host's cores | Generator: cores; longest turn |
| --- | --- | --- | --- |
| None | | 1.5 | 1.5; 6 ms |
| 300 joins and 2,000 reconnects a second | 11 / 28 / 87; 6 / 17 / 71 | 4.0 | 4.3; 83 ms |
| 1,000 joins a second | 13 / 27 / 73 | 4.5 | 3.6; 56 ms |
| 1,500 | 36 / 339 / 612 | 6.5 | 6.2; 210 ms |
| Afterward, with or without load | No join and almost no reconnect ended | 7 | 11; 1.7 to 4.3 s |

At 1,500 joins the machine dropped 12,600 datagrams a second. Sessions then became overdue, their devices opened TCP connections and dialed the other
hosts, and the host fell to 16,000-32,000 connections without recovering in the remaining 40 s. The generator was saturated too, so this run cannot
say which side keeps the storm going. It is the first thing to repeat with separate machines. The report should also tell the generator's drops from the host's.

A second run, with reconnects first, lost ten cores to steal and did not finish. So the limit for reconnects was not measured, nor this scenario on 42a1f311,
nor the memory per connection; `--event kind=heap` is there for that.

## With joins and failovers on the head record

[host-head-join.md](host-head-join.md) has the changes, and the profile of what is left. Commits 42a1f311 and f55e8a07, the latter just before its last rebase, ran alternately on the same kind of idle machine, with 6,000 groups, a warm-up of 19 s
and phases of 5 or 6 s. The generator used 1.0 to 1.6 cores, and CPU steal was at most 0.02. The first run of 42a1f311 had 0.8 cores of steal and collapsed, with a third of its commits unfinished; it is not in the table.

| | Commit, 4,000/s | Reconnect, 2,500/s | Join and first write, 400/s |
| --- | --- | --- | --- |
| 42a1f311, µs | 2,583; 2,464 | 1,855; 1,789 | 13,915; 13,994 |
| c305a55b, from above | 1,289-1,343 | 998-1,114 | 8,417-9,509 |
| **f55e8a07**, µs | 1,087; 1,112; 1,143 | 1,000; 1,049; 1,035 | 6,812; 6,738; 6,931 |
| Workers; network | 560; 305 | 345; 540 | 3,080; 2,050 |
| The writer and timers; compiler and collector | 180; 60 | 85; 70 | 1,040; 520 |
| p50 / p90 / p99, ms | 18.7 / 25 / 38 | 3.6 / 4.7 / 7-11 | 6.9 / 9.8 / 17-18 |
| Goal, µs | 500 | 400 | 2,000 |

**All three goals are still missed**, and the reconnect has not moved. Each host is at a tenth to a fifth of its cores, so nearly every step wakes a thread with cold caches. With a warm-up of 14 s at 1,000
reconnects a second, a reconnect even took 1,450-1,490 µs, and a join 7,900-8,300. The commit's median doubled again, by the fsync interval of 10 ms.

One host of 8 cores beside 100,000 connections; each line is one run. The first has the generator's own pauses of about 100 ms in its p99. The others ran the generator under ZGC, with `-Xms12g` for the hosts, and the second
also with `-XX:MaxTenuringThreshold=1 -XX:+AlwaysPreTouch`, which showed no clear gain. Two more runs, one of them with ZGC in the hosts, did not end within their time limit, and printed nothing.

| Commit | Idle, cores | Joins: p99 in ms and the host's cores, at 1,500; 2,000; 2,500 a second | Reconnects, at 7,500; 9,000 or 10,000 |
| --- | --- | --- | --- |
| 7303a76c | 1.37 | 98, 5.2; not run; 1,700 served, directly after the overload on the right | 167, 5.5; 7,800 of 10,000 served |
| 3cd871e7 | | 95, 5.1; 44, 6.2; 1,750 served | 61, 5.1; 80, 6.4 at 9,000 |
| 6f1bcb12, with one-way heartbeats; steal up to 0.14 | 0.86-0.89 | 40, 4.9; 61, 6.5; 1,865 served | 67, 5.3; 82, 6.5 at 10,000 |

The generator used 4 to 7 of its 14 cores, and 9.5 to 11 in the overloads. In those, the other two owners rose from 2 to 7.5 cores, probably because joiners also asked them and the appends crossed.

What stands in the way:

1. A join costs its first host 2.4-2.8 ms at these rates, so 2,500 need all 8 cores. Half of that is in the transport and its sockets.
2. Young collections take 25-50 ms about once a second, so they are the p99 of any load. On separate machines, the collector was 13% of a host, and 5 of those were the refinement of dirty cards, which
   each store of a new object into an old session causes.

Under [a list of 300](../prototypes/long-host-list), two short runs each, alternating: commit 1,289 and 1,396 µs against 1,228 and 1,222; reconnect 1,436 and 1,588 against 1,449 and 1,490; join 8,301 and 8,074
against 7,918 and 8,298. That is 1-10% more, and 16 more packets per join. Three hosts with 2 million groups each were ready after 2.1 s, and had compared all groups 3.3 s later.

## The final costs, and what is left

`bin/bench-fleet costs` on an idle 32-core AMD EPYC machine, with 42a1f311 and a7750730 alternating three times. Steal was at most 0.03 cores, and the generator took 0.2 to 1.6. No write was lost. Times are sums over the nine hosts, in µs.

| | Commit, 4,000/s | Reconnect, 2,500/s | Join and first write, 400/s | Idle connection, 30,000 |
| --- | --- | --- | --- | --- |
| 42a1f311 | 2,553; 2,446; 2,282 | 1,919; 1,717; 1,655 | 13,876; 12,978; 12,105 | 31.4; 30.4; 29.9 |
| p50 / p99, ms | 4.5-5.1 / 14-23 | 4.4-4.5 / 22-30 | 7.5-7.9 / 32-37 | |
| **a7750730** | 1,352; 1,292; 1,322 | 867; 890; 953 | 6,126; 6,422; 7,292 | 15.3; 14.1; 15.4 |
| p50 / p99, ms | 9.2-9.5 / 18-19 | 3.4-3.6 / 10-11 | 6.3-6.9 / 18-29 | |
| Goal | 500 | 400 | 2,000 | 10 |
| The floor without packets | 140-490 | 150 | 500-1,200 | |

**All four are missed:** each costs half of what it did, and not a fifth. A commit's median is twice that of 42a1f311. A commit also costs 0.2 ms more than in f55e8a07, because a nearly idle host [no longer delays its fsyncs](host-region-mix.md#the-fsync-interval)
by 10 ms: the writer's thread went from 180 to 335 µs. All 12,000 groups fit the [cache of heads](host-head-cache.md), which flatters the reconnect by up to a tenth.

The profile is of 7417581d, with three hosts at the same rates per host, on cores that other programs shared. That run cost 1,208, 1,261, 9,230 and 16.4 µs, so I give shares of async-profiler's samples, in percent. The last column has only 308 samples.

| | Commit | Reconnect | Join | Idle | What would reduce it |
| --- | --- | --- | --- | --- | --- |
| Head and engine | 26 | 21 | 20 | 8 | Less parsing, checking and indexing on each of three owners |
| Transport logic and AES-GCM | 12 | 25 | 15 | 24 | Fewer than 3.4, 6.1 and 67 packets between device and host |
| Socket calls | 8 | 9 | 9 | 35 | The same |
| RocksDB writes | 18 | 2 | 9 | 1 | Fewer than four keys per commit and owner: entry, index, branch and digest |
| fsync | 6 | 0 | 4 | 0 | Larger batches, and so later confirmations |
| RocksDB reads | 2 | 15 | 9 | 1 | A digest, a cursor and a log position that need no read |
| Ed25519 and X25519 | 12 | 9 | 8 | 0 | Nothing, unless a check is dropped |
| Sleeping and waking | 7 | 8 | 9 | 13 | A higher load per host |
| Compiler and collector | 6 | 10 | 13 | 11 | A longer run |
| Schedulers and the rest | 2 | 2 | 3 | 6 | |

**What stands in the way** is that no part is large. The goals need 62%, 55% and 69% less, and the largest row is a quarter. For a commit, the curve operations, the writes, the fsync and the socket calls alone are 44%, or 0.58 ms, which is above its goal with no logic at all.
With the reads and the transport, those are 0.54 ms of a reconnect and 3.5 ms of a join. Meeting the goals needs another storage layout and fewer packets together.

An idle connection is one heartbeat per 2 s, at 30 µs on these nearly idle hosts and at 18 µs beside 100,000 others. Half as many heartbeats would meet the goal, and delay each failover by 2 s. After the loss of a zone, commits already need most of their 10 s,
and on separate machines 47,000 idle connections took only 0.6 of a host's 8 cores, with the tunnel. So the interval stays.

**Memory per connection.** With 15,000 connections in 5,500 groups, a host's live heap was 92 MiB larger than with 42. That is about 6.5 KB each, with their groups, against the goal of 8. It is one run of 7417581d on a crowded machine, in which a quarter of the planned connections were missing.

**One host beside 100,000 connections was not run again,** since it needs a whole machine; neither were the 2 million groups and the list of 300. I ran 7417581d at half of that size on a busy machine: 4 cores and 50,000 connections, and two cores shared by both other owners.
An idle connection took 12.5 µs a second. 3,750 reconnects a second took 2.6 cores, with a p99 of 107 ms, and 500 joins 2.3 cores, with 61 ms. At 750 joins all three hosts were saturated, and the later phases did not recover within their 6 s.
That is half of a load that the full-size runs carried, so it is no better than those. I cannot tell a regression from the shared cores.

**A restart** of all hosts, at half of the peak's load on two cores each, converged in 26 s at the p99, while one of them was also being refilled. The compilers were 29% of the samples in the first 20 s, and no other part stood out.
Other thresholds for the compilers are not tried.

**A refill** on two cores, under that load, spent 25% of the samples in validation, 17% in signatures and 23% in the compilers. It ran at 8 MB/s, with that restart in between. On separate machines with 8 cores it ran at 123 MB/s, against the goal of 50.
Neither run had compacted groups, which still need [a session each](host-reconciliation.md#a-refill), at about 60% of the rate.
