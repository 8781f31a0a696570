# Earlier measurements

These are the tables that the manual had before [the final measurements](final-measurements.md). They come from several commits and machines, which each section names, and "now" means the commit of that run.
Reconnects, idle devices, heals with hosts, commits with peers and the other links have no later run.

A join is timed from redeeming a fresh invitation to the first acknowledged write. All figures are from real processes
with warm JVMs (Java 17), over [packet-level links](../docs/rig.md#packet-level-links) with queues and loss, with 40 tables of
generated text whose compressed size matches English. Every row was checked.

With B the bytes of the encoded rows and R the path's rate, the **floor** is 1 RTT + B / R, and the **budget** is
2 RTT + 1.5 B / R + 0.2 s. Bold figures miss their target.

## Joins

Seconds, p50 / p99 of 100 joins (500 on `mobile`), and the budget in brackets.

| Donor | Rows | B, KB | `broadband` | `mobile` | `satellite` | `worst` | `narrow` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Hosts | 250 | 28 | 0.17 / 0.20 (0.42) | 0.22 / 0.32 (0.52) | 0.98 / 1.01 (2.02) | 1.88 / 1.93 (3.82) | 1.44 / 1.48 (1.73) |
| | 500 | 49 | 0.26 / 0.32 (0.43) | 0.32 / 0.41 (0.55) | 1.87 / 1.94 (2.03) | 3.67 / 3.74 (3.83) | 1.63 / 1.66 (1.98) |
| | 2,000 | 163 | 0.34 / 0.47 (0.50) | 0.46 / 0.59 (0.70) | 1.95 / 2.02 (2.10) | 3.76 / 3.85 (3.90) | 2.68 / 2.81 (3.34) |
| | 20,000 | 1,370 | 0.84 / 0.91 (1.22) | 1.73 / 1.95 (2.31) | 2.49 / 2.54 (2.82) | 4.33 / 4.41 (4.62) | 13.2 / 13.4 (17.8) |
| Relayed member | 500 | 49 | 0.28 / 0.32 (0.52) | 0.34 / 0.39 (0.67) | 1.88 / 1.92 (2.12) | 3.69 / 3.75 (3.92) | 2.39 / **3.32** (2.58) |
| | 2,000 | 163 | 0.45 / 0.46 (0.79) | 0.67 / 0.83 (1.12) | 2.10 / 2.15 (2.39) | 3.91 / 3.97 (4.19) | 4.35 / **5.45** (5.33) |
| | 20,000 | 1,370 | 2.55 / 2.59 (3.69) | 4.26 / 4.51 (5.97) | 4.29 / 4.48 (5.29) | 6.27 / 6.32 (7.08) | 25.9 / 26.9 (34.3) |

```sh
bin/bench-links hosts relayed --quick --options '--warmup-joins 30 --donor-warmup-joins 100'
```

Each cell is one run of commit 8f49daf2 with a new seed, on four cores of an 8-core virtual machine; those with 20,000 rows,
the relayed ones on `mobile` and the relayed 2,000 rows on `broadband` had all eight. The relayed 20,000 rows on `mobile` are
100 joins. A relayed member's uplink limits R.

A group of up to about 35 KB joins in one round trip, and a larger one in two. For 20,000 rows a host sends from 1.09 B on `broadband` to 1.29 B on `worst`.

## With UDP blocked

20,000 rows from hosts, on eight cores; p50 / p99 of 40 joins (200 on `mobile`), and the target in brackets.

| Blocked | `broadband` | `mobile` | `satellite` | `worst` | `narrow` |
| --- | --- | --- | --- | --- | --- |
| From the start | 1.09 / 1.26 | 1.95 / 2.55 (3.5) | 6.55 / 8.87 (10) | 14.6 / 18.1 (24) | 18.3 / 21.6 (24) |
| After the handshake | 1.18 / 1.35 | 2.19 / **7.21** (3.5) | 7.41 / **11.9** (10) | 16.9 / **35.3** (24) | 19.4 / **28.7** (24) |

The command is `bin/bench-links '(late-)?no-udp/20000' --joins 40`, with 15 and 60 warm-up joins. The late block on `worst` is a second run, of 100 joins; in
the first, one join took 73 s. A donor sends 1.07 to 1.39 B. With a late block, groups of 500 rows
[join more slowly than with 0.1.0](transport-tcp-fallback.md) on `broadband` and `narrow`.

## Beside version 0.1.0 and Loro

20,000 rows from hosts; seconds, median / worst.

| | `broadband` | `mobile` | `satellite` | `worst` | `narrow` |
| --- | --- | --- | --- | --- | --- |
| Floor | 0.65 | 1.36 | 1.45 | 2.35 | 11.6 |
| DunDB, the worst of three runs | 0.87 / 1.04 | 1.67 / 2.42 | 2.53 / 2.66 | 4.35 / 4.54 | 13.1 / 13.2 |
| 0.1.0, over TCP | 1.34 / 1.41 | 2.62 / 10.5 | 22.8 / 49 | 102 / 128 | 34 / 48 |
| Loro, median | 2.7 | 4.6 | 14.5 | 35 | 37 |

DunDB (2c6b0786) and 0.1.0 ran alternately, three times, with 20 joins per cell (80 on `mobile`), on a machine that ran nothing
else. Only one run of 0.1.0 ended within the time limit. Loro 1.21.4 has no invitation, encryption or SQL. It ran on the same
links with the better of CUBIC and BBR, but on another, saturated machine, which inflates its two fastest cells most;
[the journal](packet-links.md) has the method.

## Other links

20,000 rows from hosts unless stated; seconds, p50 / p99, with `bin/bench-links other school`.

| Link | Join | Budget | Sent over B |
| --- | --- | --- | --- |
| `policed` | 6.34 / 6.64 | 8.63 | 1.60 |
| `worst`, with bursts of 3 and 20 ms of jitter | 4.44 / **6.24** | 4.70 | 1.29 |
| `broadband`, 10 joins of 200,000 rows beside a CUBIC download, which keeps 58% | 12.8 / 13.2 | | 1.13 |
| `school`, 300 joins in 60 s | 2.88 / 5.79 | p99 is **1.36** times a join's own; target 1.25 | 1.32 |

The first three rows are from commit 8f49daf2 on eight cores. `school` (cfd59d04) had 32.

## Classrooms

Seconds, p50 / p99, from one run each. The snapshot has 20,000 rows, or 2,000 from the phone. Virtual time (`rig bench classroom`, commit dad81ba9) has no CPU time, and its TCP no loss.
The real processes (`rig bench join`, between commits 88ef6acb and 02b5424f) ran on four or eight cores of a busy machine. They are scaled to 60 joins and `--site-mbit 30`, or to 100 joins in 20 s from the phone.

| Case | Protocol | 300 in virtual time | Real processes | Target for p99 |
| --- | --- | --- | --- | --- |
| `school`, joins in 1 s; the link's floor is 22.0 s, and scaled 19.5 s | UDP | 19.5 / 28.1; 1.33 B sent | 15.7 / 24.5; 1.32 B | 1.4 times the floor; 1.35 B |
| | TCP | 21.2 / 26.5; 1.16 B | 23.9 / **32.5**; **1.41 B** | |
| `school-local`, joins in 10 s | UDP | 3.3 / 6.8 | 3.1 / **12.3** | 8 |
| | TCP | 4.1 / 7.7 | 6.6 / **17.1** | |
| One relayed phone on `mobile`, joins in 60 s | UDP | 2.8 / 9.5 | 1.7 / 3.4 | 15 |
| | TCP | 1.5 / 7.1 | 2.4 / 4.1 | |

With 60 joins, p99 is the slowest. On an earlier build, `school` sent 1.37 B over UDP, and its two slowest joins over TCP took 39.5 and 53.5 s; the cause was not traced. The virtual runs had 300 to 315 admissions. [The journal](classroom-joins.md) explains the misses.

While a donor accepts 16 or more joins in 10 s, membership changes and the writes of devices that joined in those 10 s
wait up to 600 ms before it forwards them. A founder whose uplink is full redirects joiners to the nearest synced writers, and serves only
those with a round trip of over 1.5 s itself.

## Host CPU

Milliseconds of whole-process time per join on `broadband`, one run each, with `bin/bench-links 'hosts/.*/broadband' --baseline DIR`.
They include compilation and the fan-out of each joiner's write.

| Rows | 500 | 2,000 | 20,000 | A reconnect |
| --- | --- | --- | --- | --- |
| Three hosts together (4c80bf36) | **65** | **75** | **138** | **49** |
| The same with 0.1.0 | 56 | 61 | 85 | 37 |

## A new process

`bin/dundb rig bench start --link broadband` measures from the start of the process, with an invitation that follows ten updates and is a second old. The app has only the client's jars
and no JVM option, and ends at its first acknowledged write. `dundb join` runs from the distribution with its class archive, and ends when the group is writable.
Cells are seconds, as the median and range of three joins, or of two for this release with 20,000 rows. They alternate with 42a1f311 on an otherwise idle AMD EPYC machine
with Java 17 and no CPU steal, whose emulator was late by at most 21 ms. A bold ratio misses its target.

| Program, rows | Floor | Cores | 42a1f311 | Now | Ratio | Target |
| --- | --- | --- | --- | --- | --- | --- |
| App, 500 | 0.12 | 4 | 1.13 (1.06-1.40) | 0.53 (0.51-0.60) | 0.47 | 0.5 |
| | | 1 | 2.73 (2.26-2.75) | 1.46 (1.21-1.48) | **0.53** | 0.5 |
| App, 20,000 | 0.59 | 4 | 1.56 (1.53-1.84) | 1.13 (1.01-1.24) | **0.72** | 0.5 |
| | | 1 | 3.62 (3.56-3.74) | 2.53 (2.48-2.58) | **0.70** | 0.5 |
| `dundb join`, 500 | 0.12 | 4 | 1.73 (1.36-1.74) | 0.48 (0.48-0.50) | 0.28 | 0.33 |
| | | 1 | 2.97 (2.88-3.60) | 0.84 (0.80-0.84) | 0.28 | 0.33 |
| `dundb join`, 20,000 | 0.59 | 4 | 2.02 (1.98-2.35) | 1.11 (1.10-1.11) | **0.55** | 0.45 |
| | | 1 | 4.58 (3.92-5.23) | 1.76 (1.66-1.86) | 0.38 | 0.45 |

Before its archive exists, `dundb join` takes 0.86 s for 500 rows on four cores, and 1.48 s on one. An app that joins 500 rows 3 s after `Device.open` takes 0.32 s (0.30-0.38) from
that call on four cores, and 0.51 s (0.44-0.58) on one. For 20,000 rows, three such joins on reserved cores of a busy machine took 0.85 s and 1.91 s; the target is 1.34 s.
This paragraph's figures are from an earlier commit and a slower machine.
[Start-up](../docs/start-up.md) has the options that an app can add, and the journal has
[the phases](process-start.md) and [a device with 2,000 groups](dormant-groups.md).

## Restoring an account

`dundb rig bench restore` restores 11 groups of 1,000 rows and one of 100,000, each with a rotated key, while all other devices are offline. The figures are seconds from the call to the first write in a small group,
median / worst of 10, in a warm JVM on eight reserved cores of a busy machine.

| Link | Two join budgets | The app knows the group's id | The app waits for the whole list | A join by invitation |
| --- | --- | --- | --- | --- |
| `broadband` | 0.89 | 0.42 / 0.51 | 0.55 / 0.74 | 0.25 / 0.27 |
| `mobile`, 8 runs | 1.00 | 0.56 / 0.64 | | 0.34 / 0.43 |
| `satellite`, 5 runs | 4.09 | 2.81 / 2.85 | | 1.87 / 1.88 |
| `broadband`, the first call of a new `node`, 5 runs | 0.89 | 0.80 / **1.30** | | 0.57 / 0.72 |

## One-row commits with peers

`bin/dundb rig bench commits` runs one writer over loopback, and then a reader that has missed 10,000 commits. These are the ranges of all rounds, alternating with 42a1f311 on an idle AMD EPYC machine,
on whose disk plain SQLite makes 2,900 to 3,800 commits a second. The targets are a third of that rate for the writer, and 30,000 commits a second for the reader.

| Peers | Build | Rounds | Writer, per second | Share of SQLite's rate | Reader, per second |
| --- | --- | --- | --- | --- | --- |
| Three hosts | 42a1f311 | 6 | 940-1,140 | 0.31-0.37 | 17,000-33,000 |
| | Now | 6 | 1,260-1,460 | 0.34-0.49 | 10,000-33,000 |
| One member | 42a1f311 | 1 | 1,220 | 0.32 | 12,000 |
| | Now | 3 | 980-1,190 | 0.31-0.35 | 10,000-12,000 |

The reader misses its target. It checks each signature of a member's backlog. Hosts send it a snapshot if that has fewer bytes, which on loopback takes longer than the commits.
[The journal](commits-with-peers.md) shows where the time goes.

## Relays

A relay of four cores with 200,000 registrations, and datagrams of 1,232 bytes on loopback. The ranges cover three runs on an idle machine, without steal.

| Offered, packets a second | Forwarded | A light user's loss |
| --- | --- | --- |
| 422,000-423,000 | 418,000-421,000 | None |
| 603,000-793,000 | 568,000-741,000 | At most 0.1% |
| 920,000-960,000 | 542,000-642,000 | 0.1-0.7% |
| 975,000-1,088,000 | 280,000-510,000 | 0.5-29%; the target of 1% is **missed** |

These runs precede the relay's priority for users below 100 packets a second. With it, a light user loses at most 0.4% at twice the capacity of two cores; four cores have no run without steal.

The command is `dundb rig bench relay --threads 12 --relay-cpus 0-3 --seconds 3 --rates 100000,100000,200000,250000,300000,400000,600000,800000,800000`, with `-Xmx2g` and the
launcher's options for a relay as `--jvm-option`. The registrations take 8 s. [The journal](relay-capacity.md) has the load and the earlier versions.

## Reconnects

The command is `bin/bench-links reconnect`; [the rig](../docs/rig.md#reconnect-benchmark) has its method. It ends the outages of 20 members 300 ms apart (`--heal-interval-ms`), because they share four cores with the hosts.
These are its times beyond one round trip, in ms (p50 / p99 of 100), at commit 4c80bf36; † marks 22c5d19f. The catch-up
targets include the transfer of 40 KB. A change of address may cost two round trips.

| Profile | Catch-up | Target | Writes, same address | Writes, new address | Two round trips |
| --- | --- | --- | --- | --- | --- |
| `broadband` | 40 / 205 | 216 / 316 | 159 / 528 | 225 / 388 | 200 |
| `mobile` | 58 / **478** | 236 / 376 | 142 / 227 | 212 / 277 | 280 |
| `satellite` | 39 / 540 | 216 / 1,116 | | 1,013 / 1,067† | 1,800 |
| `worst` | 39 / 535 | 216 / 2,016 | | 1,904 / 1,975† | 3,600 |

A lost probe costs 500 ms, and `mobile` loses 1% of them. A device that returns with a new address needs a second round trip,
unless the app reports the change of network. [The journal](catch-up.md) has the floors.

## Heals

On real processes, with [`rig bench heal`](../docs/rig.md#heal-benchmark) and 40 writers. These times, in seconds, are for 900 ms and partitions of 5-30 s, during which the members wrote 110-630 further commits. Four or five scenarios shared one 32-core virtual machine.

| Link | Scenario | Commits ahead | Heals | Halves | All isolated | Target |
| --- | --- | --- | --- | --- | --- | --- |
| `worst` | `hosts` | 500 | 10 | 2.3-3.3 | 4.7-5.6 | 7 |
| `worst` | `first-host-dead` | 500 | 10 | 1.7-2.5 | 5.1-5.6 | 10 |
| No loss, UDP blocked | `hosts` | 100 | 6 | 2.9-6.7 | 7.9-8.3 | 10 |
| No loss, UDP blocked | `hosts` | 500 | 4 | 4.8-5.5 | 9.5-10.1 | |
| No loss, `wss` | `hosts` | 10 | 4 | 1.9-9.3 | **10.3-10.9** | 10 |
| No loss, `wss` | `hosts` | 500 | 4 | 5.3-8.3 | 11.8-11.9 | |
| No loss, `wss` | `no-host` | 0 | 4 | 9.7-**10.3** | **14.5-20.0** | 10 |

Those on `worst` are from commit 4c80bf36, with partitions of 4-20 s, and the one with 100 commits from 18995408; each had eight cores.
The next three are from shortly before 4e857bfc, with partitions of 5-20 s. The last is from dad81ba9, on eight cores of an overloaded machine.

### In virtual time

The command is [`rig bench group`](../docs/rig.md#group-benchmark). These figures are for groups without hosts at 900 ms, unless stated. A range covers two or three seeds; every other figure is from one run. A time is that of the last device.
A commit is a fifth shorter between devices than in the log, and the multiples refer to its size in the log.

| Case | Seconds | Bytes | Target |
| --- | --- | --- | --- |
| 40 devices, 20 commits/s: each commit | 3.9-4.4; median 2.0 | 6.7-7.0x | 7x |
| The same: halves partitioned for 20 s | 4.9-5.7 | 5.8-6.5x | 8 s, 8x |
| The same: all isolated for 20 s | 7.0-7.8 | 7.2-**9.2x** | 8 s, 8x |
| The same: all isolated for 300 s | **15.9-16.2** | 1.7x | 14.2 s |
| The same over TCP without loss: halves; all isolated for 20 s | 8.5-8.8; 9.5-10.0 | 4.6x; 5.5x | 10 s |
| 300 devices, 5 commits/s: all isolated for 20 s | 9.5 | 56x | 10 s |
| The same with 270 offline (commit 03686ebc) | 6.2 | 30x | 10 s |
| 300 devices with hosts, 40 commits/s, 100 ms and 1% loss: each commit | 0.4; median 0.1 | 1.4x | 1.1 s |
| An idle device, with 20 of 40 offline | | Median 33 KB a minute; greatest **191** | 100 KB |

[The journal](neighbor-rings.md#results) compares them with the previous topology.

## Idle devices

The command is [`rig bench idle --link worst --members 40`](../docs/rig.md#idle-benchmark).

| 40 members on `worst`, with two relays | Duration, s | Median / greatest | Target |
| --- | --- | --- | --- |
| Disconnections | 600 | 0 | 0 |
| Foreground packets an hour | 600 | 5,267 / 5,819 | 6,000 |
| Attempts in the first minute of a cut | 60 | **492 / 598** | 300 |
| Attempts a minute, afterward | 60 | 240 / 240 | 300 |
| The same with the kernel's repeated SYNs | 60 | 450 / 450 | |
| Background packets an hour | 150 | 864 / 1,392 | |
| Background wake-ups an hour | 150 | 672 | 1,000 |

The figures are from one run on a busy machine, before a [shorter keepalive](bugs/restarted-relays-lose-registration.md) added about 730
foreground packets an hour. [Absent members with direct addresses](bugs/hosted-device-dials-no-member.md) add more. The first minute includes the failover that a device attempts before it counts as cut off.

## Other figures

[Capacity](../docs/capacity.md) has hosts under load, and [SQL performance](../docs/sql-performance.md) compares commits and queries with plain SQLite.

## SQL

Medians of three runs of `rig bench sql`, each alone on eight cores. Times are relative to plain SQLite.

### Beside 0.1.0

Two runs each of `--rows 2000 --rounds 2` through the Java API. Equal code varies by about 10%; the
[journal](sql-benchmark.md#recovering-the-speed-of-010) also has the disturbed runs. The later sections are from 0.1.0.

| Operation | 0.1.0 | Present code |
| --- | --- | --- |
| Commit of one update, ms | 0.38, 0.39 | 0.39, 0.42 |
| Commit of one insert, ms | 0.42, 0.42 | 0.40, 0.46 |
| 400 commits by 16 writers, ms | 49, 50 | 48, 54 |
| Commit of 10,000 inserts, ms | 134, 143 | 134, 142 |
| Commit of 10,000 updates, ms | 155, 180 | 185, 187 |
| Open and first write, ms | 9.5, 9.7 | 11.3, 13.0 |
| Remote inserts, 1,000 per second | 113, 105 | 108, 100 |
| Remote updates, Zipf distribution | 120, 102 | 114, 112 |
| Remote updates, uniform distribution | 113, 97 | 114, 112 |
| Remote one-row commits | 10.1, 8.7 | 10.2, 9.4 |

A commit of 1,000 rows or more returns once it is durable, and its checkpoint runs in the background. The times of plain SQLite
and of 0.1.0 include that checkpoint.

### 2,000 rows

Median time relative to plain SQLite. Inserts come last, and grow the table to 90,000 rows. A bold figure
misses its target.

| Operation | SQLite ms | Signed log | Java | Transaction | JDBC | HTTP | Target for Java |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Query of one row | 0.007 | 0.99 | 0.80 (0.77-0.92) | 0.76 | 0.94 | 68 | 1.1 |
| Query of 100 rows | 0.17 | 1.00 | 0.71 (0.69-0.72) | 0.68 | 0.78 | 4.9 | 1.1 |
| Sums over all rows | 0.57 | 1.00 | 1.01 (0.99-1.01) | 1.00 | 1.01 | 2.1 | 1.1 |
| Commit of one update | 0.22 | 1.27 | **1.55** (1.47-1.58) | 1.50 | 1.55 | 3.8 | 1.5 |
| Commit of one insert | 0.25 | 1.27 | **1.58** (1.56-1.76) | 1.63 | 1.66 | 3.9 | 1.5 |
| 400 commits by 16 writers | 112 | 1.24 | 0.47 (0.45-0.48) | 0.68 | 0.47 | 0.71 | 0.5 |
| Commit of 10,000 inserts | 78 | 1.60 | 1.99 (1.95-2.06) | 1.93 | 2.05 | 2.5 | 2 |
| Commit of 10,000 updates | 121 | 1.09 | 1.85 (1.77-1.86) | 1.78 | 1.80 | 2.0 | 2 |

### 1,000,000 rows

| Operation | SQLite ms | Signed log | Java | Transaction | JDBC | HTTP |
| --- | --- | --- | --- | --- | --- | --- |
| Query of one row | 0.012 | 0.93 | 0.80 (0.68-0.88) | 0.75 | 0.88 | 43 |
| Query of 100 rows | 0.23 | 0.98 | 0.68 (0.62-0.74) | 0.69 | 0.78 | 3.6 |
| Sums over all rows | 349 | 1.03 | 1.03 (1.03-1.08) | 1.01 | 1.02 | 1.11 |
| Commit of one update | 0.25 | 1.29 | 1.47 (1.40-1.60) | 1.49 | 1.59 | 3.8 |
| Commit of one insert | 0.31 | 1.29 | 1.45 (1.37-1.46) | 1.45 | 1.53 | 3.7 |
| 400 commits by 16 writers | 136 | 1.22 | 0.45 (0.44-0.54) | 0.64 | 0.46 | 0.63 |
| Commit of 10,000 inserts | 284 | 1.02 | 1.24 (1.23-1.32) | 1.32 | 1.35 | 1.43 |
| Commit of 10,000 updates | 313 | 1.01 | 1.80 (1.69-1.96) | 1.62 | 1.59 | 1.80 |

### Opening

Opening a device without a listener and writing once takes 9.4 ms (8.7-10.1) with 2,000 rows, and 9.3 ms (8.6-12.3)
with 1,000,000. The target is 20 ms.

### Remote changes

A rate runs from the start of a second device until it has stored the 50,000 changes, or 5,000 one-row commits, that it
had missed. So it includes the handshake, the transfer, verification and decryption. Plain SQLite runs the same
statements in one transaction with the same page cache, and stores neither versions nor a log. A commit has up to
10,000 distinct rows; the inserts add 200,000 in all.

Thousands of rows per second; the target is 100.

| Operation | 2,000 rows | Plain SQLite | 1,000,000 rows | Plain SQLite |
| --- | --- | --- | --- | --- |
| Inserts | 115 (95-117) | 225 | **70** (67-74) | 105 |
| Updates, Zipf distribution | 110 (110-113) | 548 | **41** (38-43) | 100 |
| Updates, uniform distribution | 117 (109-124) | 657 | **28** (26-28) | 67 |
| One-row commits, each with a signature to verify | **10.4** (9.7-10.4) | 319 | **7.8** (6.4-9.2) | 65 |
