# From the first packet after a cut to visible rows

## Problem

[The first heals on UDP](transport-heals.md) missed their targets: a reconnect on `worst` took 570 / 3,964 ms beyond its round trip (p50 / p99,
targets 200 / 2,000), and the worst heal of 40 members 8.2 s (target 7). Two heals of an [independent check](independent-check.md) had taken 20.4 and 26.6 s.

## Floors

| Case | Floor |
| --- | --- |
| A reconnect from a validated address, or with a padded flight | 1 RTT and the transfer. A lost probe adds the interval between probes, 500 ms. |
| A reconnect from a new address that the app has not reported | 2 RTT, because a small probe allows an answer of three times its size |
| A change of address in a session | 1 RTT more than without it, for the same reason |
| A heal of isolated writers at 900 ms | Up to 0.5 s until a probe, 0.5 s per lost one, 3.6 s for a dial and two hops, and 0.3 s for 500 commits at 5 Mbit/s. With 40 members, one lost probe is likely: 4.9 s. |

## Reconnects

The same scenario in virtual time already met the targets: 21 / 39 ms on `mobile`, and 18 / 1,017 on `worst`. So the misses came from what that model lacks.

| Cause | Evidence | Change | Effect |
| --- | --- | --- | --- |
| The benchmark polled 20 members every 2 ms. | A guess | Live queries | Within the noise: `broadband` 187 / 555, then 175 / 513. Kept, because it also removes the heal benchmark's rounding to 100 ms. |
| Twenty members and three hosts caught up at once on four cores. | The excess was greatest on the shortest paths. | `--heal-interval-ms 300`. This changes the measurement, not the product. | With the next line: `broadband` 40 / 205, `mobile` from 154 / 640 to 58 / 478 |
| A SYN that the kernel repeated was the first packet after the cut. TCP then won the handshake, and sent the backlog in slow start. | A packet trace showed all three sessions of a device on TCP; the SYN itself was inferred. | An opening connection repeats the datagram, and waits 20 ms. | Not measured by itself on real processes |
| A dial kept its socket and its small probe after a reported change of network. | Read | A new socket, whose first flight is padded | 2 RTT to 1, in virtual time |

On `mobile`, 1% of first probes are lost, so p99 lies on either side of 500 ms by chance. Its target of 376 ms would need a probe every 315 ms. That is
190 of the 300 attempts a minute that a cut-off device may make, which uses 120 for its relays and other peers.

The figure for a change of address includes 21 simultaneous writes and their fan-out on shared cores. The benchmark now also runs them without a change, and the difference is the cost.

## Heals with hosts

| Change | Gain, in virtual time |
| --- | --- |
| [Remembered rates](transport-resumption.md) | 0.4 s |
| A device forwards nothing between hosts that reach each other | 35.7 to 28.6 MB per heal of 40 members; the time stayed within the noise |
| Probes every 500 ms, and an earlier failover | Measured only together with the others: heals after cuts of 3-5 s went from 5.2-7.0 s to 4.4-5.2 s. |
| Not built: omit an entry's author, key and parent where the previous entry implies them | 0.24 s in 20 heals, estimated with rows that were 80 bytes shorter. The target holds without it. |

## The heals of 20.4 and 26.6 s

The record showed that the checker's requests for the peers of a restored device had blocked until that device converged. A replay with its disk
took 5 s of CPU for 6,100 commits in a new JVM without the optimizing compiler. The check had run at a load of 45 on eight cores, which makes that 20-30 s.

The lack of CPU was no fault, but its effect was. Every received batch was a task in the group's queue, and the store commit was queued behind them all.
So no row appeared and the device's own commits were not sent until the end, and a local write would have waited too. A slow phone with 8 MiB of backlog meets the same.

| Option | Verdict |
| --- | --- |
| Commit whenever 250 ms of events have run | Local writes would still wait in the queue. |
| One message per turn | A commit for every second message, and none shared among small ones |
| **A queue per stream, run in slices of 250 ms** | Commits, writes and other streams get their turn between slices. |
