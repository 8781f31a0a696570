# A region's events on one machine

These are the events that [the runs on separate machines](region-runs.md) leave out. Three hosts have reserved cores of a busy 32-core AMD EPYC machine, with 50 ms of round trip, 20 Mbit/s per device, and the target's group sizes.
Half of the peak is 52 commits, 52 reconnects and 1 join a second, and 3,800 connected devices, per core. An operation is unfinished after 15 s. Each row is one run, and steal was at most 0.1 cores. No run lost a write or a copy.
The same load took between 1.7 and 2.7 cores in different runs, probably by what ran on the cores' other hardware threads.

## Overload

Commit 5e0936fb, on one core per host, with 11,500 connected devices. The load rose in steps, rested for 20 s, was then too high for 60 s, and fell to half of the peak. J, R and C are joins, reconnects and commits a second.

| | Run 1 | Run 2 |
| --- | --- | --- |
| Capacity, J / R / C | Served 12 / 600 / 600 with 2.0 of 3 cores, so about 18 / 900 / 900 | 12 / 613 / 645 of 14 / 700 / 700, with 2.9 cores |
| Offered | 32 / 1,600 / 1,600, or 1.8 times that | 48 / 2,400 / 2,400, or 3.8 times |
| Served, over the intervals of 10 s | 29-35 / 65-311 / 994-1,448 | 29-42 / 0-140 / 871-1,950 |
| The mean of that, as a share of the capacity's operations | 75% | 108% |
| Joins: p99, s; unfinished | 1.9-3.8; none | 5.5 at first; then up to 16% |
| Commits unfinished | 17-26% | 20-62% |
| Normal latencies after its end | 20 s | Not within 30 s |
| Generator: cores of 9; longest turn | 3.6-5.0; 72 ms | 4.3-8.0; 347 ms |

A join costs about five commits, so weighted by cost the shares are 79% and 116%. **The goal is missed**, in its share at 1.8 times, in its joins at 3.8 times, and in its recovery at both.

- **Recovery is the backlog of commits.** They are never refused. Run 2 accumulated about 65,000 that it had not served, and the hosts then served up to 2,500 a second: 26 s. Only refusing a connected device's commits would shorten that.
- **A host can stay behind its socket.** In run 2 each network thread got about 0.27 of its core, beside the workers and the collector. One host's `dundb_queue_delay_seconds` rose by one per second up to 53, and the machine dropped 15,000 datagrams a second.
  So I infer that it never emptied its socket. Admission stayed at its minimum, and joins were refused or dropped with all other dials. The other hosts' appends never wait, so they kept its workers busy. A lower priority for workers is the thing to try.

A first run had a generator of five cores, which saturated with turns of 6 s. The hosts then saw late confirmations, [throttled](handshake-throttle.md) the dials, and were mostly idle.

## A zone with 5% loss and 500 ms per fsync

Commit 5e0936fb, on one core per host at half of the peak, for 40 s. The generator took 0.7 to 0.8 of five cores.

| | Join p50 / p99, s; within budget | Reconnect p99, s | Commit p99, s |
| --- | --- | --- | --- |
| Before | 0.15-0.18 / 0.7-1.8; 100% | 0.17-0.19 | 0.13-0.17 |
| During | 0.17-0.34 / 0.7-1.7; 59-85% | 0.58-0.71 | 1.6-1.8 |
| The 10 s after | 0.14 / 0.8; 96% | 0.32 | 0.35 |

Nothing was unfinished. An interval has only 30 joins, so its p99 is its slowest, and one of the four exceeds the goal of 1.5 s, as one did before. A join at the slow host waits for one fsync, and a commit leaves it after 1.5 s.

## A rolling upgrade from 42a1f311

Each host is stopped for a second, and starts with the new release 30 or 40 s after the previous one. The list has no zones. Cells are the first 10 s after each of the three stops.

| | 5e0936fb: one core per host, a quarter of the peak | 7417581d: three cores per host, a tenth of the peak, and 10 joins a second |
| --- | --- | --- |
| The old hosts' cores before | 1.4 of 3 | 2.0 of 9 |
| Join p99, s | 6.0; 8.8; 1.7 | 9.9; 8.5; 5.6 |
| Commits unfinished | 59%; 78%; 3% | 0.2%; 0.1%; 0 |
| Convergence p99, s | 27; 37; 20 | 10.8; 7.6; 4.2 |
| The hosts' cores | 2.8-2.9 | 7.9; 7.2; 5.5 |
| Generator: cores; longest turn | 0.9-2.8 of 5; 132 ms | 1.3-2.6 of 3; **1.5 s** |

In the second run, the join's p99 was at most 1.2 s in all other intervals. **The goal of 2 s is missed in the 10 s after each stop.** While one owner runs 42a1f311, every group in use needs its engine and sessions on all three, and a restart makes all of those sessions start again at once.
That saturated the hosts in both runs, though the second one's generator was saturated too, and adds to its times. With three hosts, each stop affects every group; with nine it would affect a third.
