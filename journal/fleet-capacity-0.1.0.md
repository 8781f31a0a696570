# Hosts of version 0.1.0 under load

This was the capacity page until the [load generator](load-generator.md) was replaced. Its scenarios and their scripts are in commit 42a1f311.

These figures are from version 0.1.0, over TCP. Over UDP, only a shortened `host` scenario has run: with 4,000 groups, p99 was **600-985 ms** at
1,000 joins/s and **101-159 ms** at 3,000 reconnects/s, in three runs of commit 21623395. Both miss the target of 100 ms, which
0.1.0 met; the cause is unknown. At 400 joins/s beside 1,200 reconnects/s, p99 is below 40 ms. [The journal](host-cpu.md#one-socket-many-threads) has the details.

## How many hosts

Derived from the measurements of version 0.1.0 below, for hosts with 8 cores. The present version has not been sized.

| | 3 million users | 30 million users |
| --- | --- | --- |
| Groups; connected devices at peak | 1M; 85,000 | 10M; 850,000 |
| Joins, reconnects and commits per second | 14; 1,400; 5,000 | 140; 14,000; 50,000 |
| Cores in use | 16 | 160 |
| Hosts for CPU, half idle | 4 | 40 |
| Hosts for connections, 18,800 each, half unused | 10 | 91 |
| **Hosts for three copies, 100,000 groups each** | **30** | **300** |

Summed over a group's hosts, a join costs 9 ms of CPU, a reconnect and a commit 1.5 ms each, and an idle
connection 75 µs a second. The connections and groups per host are the largest numbers tested, not limits.
No fleet of more than 13 hosts has run.

## On separate machines

`bin/bench-fleet-machines SCENARIO ...` runs each machine's part, and `dundb rig bench fleet-report` merges the results.
Each host and load generator had its own AMD EPYC virtual machine with 8 cores, whose speeds differed by up to 1.5
times. A disk wrote 2,500 MB/s. The network was a tunnel on the same cores, which carried 383 MB/s or about 130,000
packets a second. Each value is one run, or in `refill` one repetition. The listen backlog on three cores and the
start of a drain have been tuned since, and not measured again.

| Scenario | Figure | Measured | Target |
| --- | --- | --- | --- |
| `failure`: three hosts, 50 ms delay; 140 joins, 1,400 reconnects, 5,000 commits/s | p99 join | 266; 662; 291* ms | |
| | with one host killed | 678; 1,035; 647* ms | +1,200 ms |
| | with one host paused | 1,978; 1,812; 3,630* ms | +2,200 ms: **missed in one run** |
| | in the 20 s after it resumes | 4.4; 4.2; 2.9* s | |
| | p99 commit in the 15 s after the killed host restarts | 9.6; 9.1; 9.6* s | |
| `refill`: three hosts, 100,000 groups | Refill with no device online | 177; 180; 181 MB/s | half of the network, 192 MB/s: **missed** |
| under 60 joins, 400 reconnects, 1,000 commits/s; 50 ms delay | Refill | 70; 68; 52 MB/s | |
| | Other groups' p99 meanwhile | joins +36, 9, 3%; commits +20, 25, 14% | +20%: **missed in two** |
| | during a classroom burst | joins -5, +6, 7%; commits -17, +2, 11% | +20% |
| `drain`: the same load, 8,000 groups | Groups on an added fourth host; on a drained host | 6,043 of 24,006 copies; 0 | 6,002; 0 |
| | p99 join before, during the add, during the drain | 227; 244; 1,059 ms | |
| `overload`: one host | Share of the peak of 6,159 reconnects/s served at 12,000/s | 62% | 90%: **missed** |
| | Share of the peak of 1,692 joins/s served at 3,600/s | 19% | 90%: **missed** |
| on three cores, which leaves the network unsaturated | Share of the peak of 3,200-3,570 reconnects/s served at 6,000 and 7,000/s | 87, 95; 86, 90; 86, 85% | 90%: **missed in two runs** |

\* From two of the three generators. No join failed in `failure`, `refill` or `drain`. In `overload` the tunnel saturated
while the host used five cores; a host does not shed load for a congested network. A refill is limited by the CPU
that verifies its signatures.

One `failure` run reported a group without a replicated write. Its check could mistake a late write for a lost one,
and also a failed join, but neither cause is proved. It was [not a returning host's early answer](host-catch-up.md#the-fleet-benchmarks-alarm). No other run reported a loss, but the starred run lacks one generator's check.
Two earlier runs failed because their generators stalled.
[The journal](fleet-capacity.md) has the details.

Commit 9d8a8a82 ran two small versions of these scenarios, once each, on one overloaded 8-core machine. `failure`, with 40 groups and
50 commits/s, had no missing or late write. In `overload`, a one-core host served 3 of 300 joins/s, and all of the 10 joins/s in the next 10 s.

## On one machine

`bin/bench-fleet SCENARIO` runs each scenario. The figures are from a 32-core AMD EPYC virtual machine that
shares its hardware, over loopback, with hosts and load generators on separate cores. Each value is one run, made
before the present load shedding and repair pacing.

| Scenario | Figure | Measured | Target |
| --- | --- | --- | --- |
| `host`: 8 cores, `-Xmx4g`, 100,000 groups; two smaller hosts hold the other copies | Ready after SIGKILL | 1.9 s | 10 s |
| | Memory of the process | 5.0 GiB | |
| | Connections, at an open-file limit of 20,000 | 18,800, in a separate run of one host with 6,000 groups | the limit |
| | p99 at 1,000 joins/s | 35 ms | 100 ms |
| | p99 at 3,000 reconnects/s | 31 ms | 100 ms |
| | Refill with no device online | 210 MB/s; with the present pacing and 40,000 groups, 229 MB/s | half of the disk's 1,800 MB/s: **missed** |
| `scaling-3`, `scaling-12`: one core per host | Joins per second and host at saturation | 146 and 138: 95% | 85% |
| | Groups on a 13th host, added under load; on a drained host | 1,396 of 18,003 copies; 0 | 1,385; 0 |

## Method

A group starts with 35 KiB, the size of 500 rows; for the reconnects of `overload`, with 1 KiB. Arrivals
are Poisson and open-loop, and latency counts from the scheduled start. Each generator draws from its own groups
with a Zipf exponent of 0.8, and a group has at most 300 members. A load device runs the production replica with its
own key and sockets, but without SQLite; the generator verifies each distinct signature once. About once a second a
full device joins, and its rows are checked. At the end a new device joins each written group and must find every
replicated write. During a refill, "other groups" are those whose devices use another host.
