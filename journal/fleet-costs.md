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
