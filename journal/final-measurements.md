# The final measurements

All runs had a virtual machine with 32 AMD EPYC (Zen 3) cores to themselves, and alternated three times with 42a1f311. [The manual](../docs/performance.md) has the commands, and
[an earlier entry](earlier-measurements.md) the tables that these replace.

| Benchmark | Commit | Side by side | Steal per run: 42a1f311; this release |
| --- | --- | --- | --- |
| Cold joins | a5d58fae | Five commands on 5 to 8 cores each | At most 1%; 0, 8-13% and 0 |
| Warm joins, heals | a5d58fae | Six commands on 4 to 8 cores each | 0, 4-7% and at most 1%; 2-4%, 12-19% and 0 |
| Host costs | a7750730 | Alone | At most 0.03 cores |
| SQL, Loro, the first version | Between 7a485dab and a7750730 | Four or five commands on 6 to 8 cores each | At most 0.1% |
| SQL with 2,000 rows, again | 460d214b | Alone on eight cores | Under 0.1% |
| Restore | The same | Beside two cold benchmarks | 3%, 1% and 0 |

The cores were 58-63% idle in the runs of joins. The emulator was late by at most 0.26 s in all per cold benchmark, and 1.1 s per warm one; in the two runs with the most steal, by up to 6.1 s.
Later commits changed accounts, attachments, peer listings and the stream multiplexer, and were not measured.

## What failed

The first pass ran `bin/bench-links`' cells, eight at a time with four cores each, and most hit its limit of 190 s. A cell of 20,000 rows spent 110 s on starting and warming up seven JVMs, and 25 s on its timed joins.
So `--link` now takes several profiles, which the joiners of one testbed get in turn. The final runs also have one author and fewer joins than earlier ones, 15 to 90 per cell, so their p99 is their maximum.
The 250-row group, and 2,000 rows from hosts, were not repeated.

## Where the join's time goes

An app in a new process, on `broadband` and four cores, in the run without steal. Cells are the seconds at which a phase ended, as the mean of two joins. The limit is the link's floor, plus 0.05 s for an empty JVM.

| Rows | Build | Limit | `main` | Opened | First packet | `joinGroup` returns | Writable | Written | CPU time | Share of four cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 500 | 42a1f311 | 0.17 | 0.04 | 0.83 | 1.17 | 1.16 | 1.85 | 1.93 | 4.35 | 56% |
| | This release | | 0.05 | 0.26 | 0.34 | 0.52 | 0.80 | 0.82 | 2.62 | 80% |
| 20,000 | 42a1f311 | 0.64 | 0.05 | 0.75 | 1.08 | 1.06 | 2.16 | 2.24 | 5.93 | 66% |
| | This release | | 0.04 | 0.25 | 0.33 | 0.47 | 1.28 | 1.31 | 4.29 | 82% |

So a cold join takes 4.8 and 2.0 times its limit, and it computes: on one core, its CPU time equals its wall time. [The profile](process-start.md#where-the-time-goes) is half compilers, and the rest is flat.
The slowest joins were those of the run with steal, in which the same join was also charged 3.1 and 6.1 s of CPU time. Disk time was not measured apart.

A warm join of 20,000 rows waits for its link. This is an accounting from the measured bytes and the protocol's two round trips, not a trace. The runs kept no 90th percentile.

| Link | Floor | Second round trip | The 10% beyond B | Remainder | Median | Slowest without steal | Median over floor |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `broadband` | 0.59 | 0.10 | 0.05 | 0.03 | 0.77 | 0.86 | 1.3 |
| `mobile` | 1.22 | 0.14 | 0.11 | 0.02 | 1.49 | 1.62 | 1.2 |
| `satellite` | 1.39 | 0.90 | 0.05 | 0.08 | 2.42 | 2.46 | 1.7 |
| `worst` | 2.29 | 1.80 | 0.05 | 0.10 | 4.24 | 4.30 | 1.9 |
| `narrow` | 10.35 | 0.60 | 0.98 | 0.17 | 12.1 | 12.3 | 1.2 |

## Regressions

| What | Measurement | Cause | State |
| --- | --- | --- | --- |
| A relay's light users | Lost 20-65% under overload | [Its turns of sending displaced its reads](relay-capacity.md#reads-before-sends). | Fixed up to 1.5 times the capacity |
| Bytes of a join of 20,000 rows | 1.10 B against 1.01 B; 12.1 s against 11.1 s on `narrow` | Probably the [reusable chunks](snapshot-partitions.md), whose prediction of timestamps gains little when two years are loaded in a minute. Not isolated. | Kept |
| A hostless heal of two halves | 5.6, 7.3 and 8.4 s against 5.0 three times; the 8.4 had no steal | Not traced | Within the 10 s |
| A join on `worst` whose UDP is blocked after the handshake | One of 15 unfinished after 70 s, with 12% of steal; 42a1f311's slowest took 24 s | Not traced. An earlier run had one of 73 s. | Known issue |
| A commit through nine loaded hosts | p50 9.2-9.5 ms against 4.5-5.1, at half of the CPU time | See [capacity](../docs/capacity.md). | Kept |
| A cold join of 500 rows, against 10fc6128 | 0.96 s against 0.87 on four cores, and 2.31 against 2.19 on one; five joins each on reserved cores of a busy machine, with overlapping ranges | 6-10% more CPU time, and 3,675 loaded classes against 3,595. They are spread over accounts, attachments, compaction and the retry budget. | Kept |
| Remote inserts into 1,000,000 rows | 52,000-54,000 a second against 55,000-75,000; plain SQLite was 12% slower in those runs too | Not traced | Kept |

The README's earlier 0.53 s for a cold join came from a faster machine, on which 42a1f311 took 1.13 s. The ratio is the same.

## SQL on a shared disk

The first runs with 2,000 rows shared their disk with those of 1,000,000, and that flattered every commit, because the wait for fsync is the same for all targets. Alone, a one-row update takes 2.1 times SQLite's time, not 1.5,
as in 42a1f311. That misses the target of 1.5. Version 0.1.0 had 1.55 on another machine, and the gap was not traced. JDBC's one-row query seemed to have regressed, to 1.4 from 1.0; alone it was 0.93 against 1.34.
The manual's remote rates for 2,000 rows are still from these runs, which had no `--operations` filter:

| Operation | SQLite, ms | Signed log | Java | Transaction | JDBC | HTTP | Release 3: Java; JDBC; HTTP | Target for Java |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Query of one row | 0.0106 | 1.00 | 0.91 (0.88-0.92) | 0.87 | 1.40 | 59 | 0.63; 1.04; 60 | 1.1 |
| Query of 100 rows | 0.228 | 0.98 | 0.82 (0.66-0.97) | 0.79 | 0.97 | 4.80 | 0.53; 0.85; 3.20 | 1.1 |
| Sums over all rows | 0.976 | 0.99 | 1.01 (0.66-1.01) | 0.97 | 0.98 | 1.61 | 0.94; 0.90; 2.22 | 1.1 |
| Commit of one update | 0.744 | 1.22 | 1.47 (1.41-1.49) | 1.51 | 1.51 | 2.38 | 1.31; 1.35; 2.43 | 1.5 |
| Commit of one insert | 0.951 | 1.02 | 1.08 (1.06-1.09) | 0.97 | 1.25 | 2.66 | 0.94; 1.11; 1.97 | 1.5 |
| 400 commits by 16 writers | 423 | 1.09 | 0.23 (0.23-0.31) | 1.37 | 0.26 | 0.37 | 0.23; 0.24; 0.34 | 0.5 |
| Commit of 10,000 inserts | 209 | 1.00 | 0.81 (0.62-0.90) | 0.87 | 0.91 | 1.10 | 0.74; 0.75; 1.12 | 2 |
| Commit of 10,000 updates | 384 | 1.05 | 0.68 (0.63-0.71) | 0.60 | 0.81 | 0.84 | 0.84; 0.61; 0.76 | 2 |

## The slowest restores

A restore in a new JVM once took 1.30 s of its 0.89. In three runs of six, its worst time followed the CPU steal: 0.89, 1.01 and 1.63 s at 0, 1% and 3%. The slowest join by invitation in the same
runs grew alike, from 0.55 to 0.62 and 1.00 s, so the ratio stayed at 1.6. That points to a new JVM which lacks CPU, rather than to a timer or a repeated request; no slow restore was traced. The median has almost no slack:
it is 0.85 s, and the group is listed after 0.50. Eight restores beside seven other benchmarks, without steal, took 0.78-0.99 s.

## Loro

The joiner is a new Node.js 20 process with Loro 1.21.4, timed from its dial until it has imported and stored the snapshot and stored its first write. It keeps one map per table and per row, and its server sends a shallow snapshot
and the later updates. A small program put both into the rig's network namespaces, behind the same emulator, and wrote out the history that the rig generates for that run's seed. Each joiner's rows were compared with the generator's.
Four joins per link and run started 1.5 s apart on six cores, with the emulator late by at most 1.0 s in all.

The manual has BBR, which [is the better choice](packet-links.md#loro-on-the-same-links) under loss. With CUBIC, the median / worst were 2.26 / 2.45 s on `broadband` and 7.58 / 12.5 s on `mobile`.
The first version (21140435) has no warm joiner on these links, because its `rig devices` takes no namespace. So all three ran as the first join of a started process.

## Each run

Warm joins; the median / worst in seconds.

| Case | Build | `broadband` | `mobile` | `satellite` | `worst` | `narrow` |
| --- | --- | --- | --- | --- | --- | --- |
| 500 rows | 42a1f311, run 1 | 0.19 / 0.24 | 0.25 / 0.37 | 1.00 / 1.86 | 1.97 / 3.68 | 1.57 / 1.64 |
| 500 rows | 42a1f311, run 2 | 0.24 / 0.40 | 0.30 / 0.60 | 1.08 / 2.06 | 2.89 / 3.88 | 1.62 / 2.27 |
| 500 rows | 42a1f311, run 3 | 0.19 / 0.24 | 0.25 / 0.34 | 1.02 / 1.89 | 2.85 / 3.78 | 1.59 / 1.64 |
| 500 rows | a5d58fae, run 1 | 0.19 / 0.24 | 0.28 / 0.42 | 1.04 / 1.87 | 2.87 / 3.69 | 1.56 / 1.60 |
| 500 rows | a5d58fae, run 2 | 0.24 / 0.38 | 0.29 / 0.52 | 1.17 / 1.92 | 3.65 / 3.78 | 1.60 / 1.83 |
| 500 rows | a5d58fae, run 3 | 0.19 / 0.25 | 0.25 / 0.34 | 1.00 / 1.86 | 2.92 / 3.68 | 1.57 / 1.65 |
| 20,000 | 42a1f311, run 1 | 0.76 / 0.96 | 1.48 / 1.64 | 2.41 / 2.71 | 4.21 / 4.25 | 11.1 / 11.3 |
| 20,000 | 42a1f311, run 2 | 0.80 / 1.04 | 1.50 / 1.88 | 2.47 / 2.72 | 4.28 / 4.67 | 11.2 / 11.6 |
| 20,000 | 42a1f311, run 3 | 0.75 / 0.89 | 1.42 / 1.51 | 2.40 / 2.45 | 4.21 / 4.28 | 11.1 / 11.3 |
| 20,000 | a5d58fae, run 1 | 0.79 / 0.90 | 1.56 / 1.63 | 2.43 / 2.50 | 4.24 / 4.26 | 12.0 / 12.3 |
| 20,000 | a5d58fae, run 2 | 0.89 / 1.04 | 1.54 / 1.86 | 2.48 / 2.74 | 4.26 / 4.47 | 12.1 / 12.4 |
| 20,000 | a5d58fae, run 3 | 0.77 / 0.86 | 1.49 / 1.62 | 2.42 / 2.46 | 4.24 / 4.30 | 12.1 / 12.3 |
| 2,000, relayed | 42a1f311, run 1 | 0.41 / 0.42 | 0.56 / 0.60 | 2.03 / 2.11 | 3.83 / 3.89 | 3.63 / 3.70 |
| 2,000, relayed | 42a1f311, run 2 | 0.41 / 0.48 | 0.57 / 0.63 | 2.05 / 2.12 | 3.84 / 3.96 | 3.64 / 3.83 |
| 2,000, relayed | 42a1f311, run 3 | 0.40 / 0.45 | 0.55 / 0.60 | 2.03 / 2.05 | 3.85 / 3.88 | 3.60 / 3.66 |
| 2,000, relayed | a5d58fae, run 1 | 0.39 / 0.41 | 0.55 / 0.61 | 2.02 / 2.03 | 3.82 / 3.83 | 3.62 / 4.73 |
| 2,000, relayed | a5d58fae, run 2 | 0.43 / 0.53 | 0.57 / 0.69 | 2.05 / 2.13 | 3.86 / 3.94 | 3.68 / 4.58 |
| 2,000, relayed | a5d58fae, run 3 | 0.39 / 0.41 | 0.54 / 0.56 | 2.02 / 2.05 | 3.82 / 3.88 | 3.60 / 3.67 |
| 20,000, no UDP | 42a1f311, run 1 | 1.02 / 1.17 | 1.76 / 1.95 | 6.66 / 7.74 | 13.4 / 17.1 | 15.1 / 15.8 |
| 20,000, no UDP | 42a1f311, run 2 | 1.01 / 1.23 | 1.71 / 2.10 | 5.82 / 7.51 | 13.1 / 17.6 | 15.8 / 16.5 |
| 20,000, no UDP | 42a1f311, run 3 | 0.99 / 1.12 | 1.66 / 1.80 | 6.65 / 7.65 | 13.1 / 18.5 | 14.8 / 21.9 |
| 20,000, no UDP | a5d58fae, run 1 | 1.00 / 1.10 | 1.84 / 2.04 | 6.61 / 7.22 | 13.4 / 18.4 | 15.4 / 17.0 |
| 20,000, no UDP | a5d58fae, run 2 | 1.13 / 1.50 | 1.82 / 2.16 | 6.10 / 7.36 | 14.3 / 18.7 | 17.4 / 21.5 |
| 20,000, no UDP | a5d58fae, run 3 | 1.00 / 1.07 | 1.72 / 1.84 | 6.62 / 7.77 | 13.5 / 16.8 | 15.8 / 17.5 |
| 20,000, late block | 42a1f311, run 1 | 1.39 / 1.42 | 1.92 / 2.07 | 6.87 / 11.3 | 14.7 / 15.6 | 16.7 / 25.6 |
| 20,000, late block | 42a1f311, run 2 | 1.27 / 1.30 | 1.85 / 2.06 | 6.69 / 7.74 | 15.2 / 16.3 | 15.8 / 17.9 |
| 20,000, late block | 42a1f311, run 3 | 1.27 / 1.43 | 1.86 / 2.19 | 7.47 / 7.65 | 15.2 / 24.1 | 16.4 / 16.8 |
| 20,000, late block | a5d58fae, run 1 | 1.16 / 1.29 | 2.12 / 2.68 | 7.60 / 10.0 | 15.5 / 20.1 | 19.3 / 26.1 |
| 20,000, late block | a5d58fae, run 2 | 1.39 / 1.41 | 1.98 / 2.16 | 6.93 / 8.79 | 18.1 / over 70 | 16.8 / 18.5 |
| 20,000, late block | a5d58fae, run 3 | 1.17 / 1.47 | 2.05 / 2.21 | 7.58 / 8.53 | 15.3 / 27.1 | 17.6 / 18.9 |

Cold joins on `broadband`; semicolons separate the runs.

| Program | Cores | 42a1f311 | a5d58fae |
| --- | --- | --- | --- |
| App, 500 rows | 4 | 1.65, 2.20; 1.76, 1.77; 1.82, 2.04 | 0.67, 0.85; 1.08, 1.23; 0.76, 0.89 |
| App, 500 rows | 1 | 3.18, 3.31; 3.45, 3.91; 3.63, 3.94 | 1.78, 1.86; 2.80, 2.99; 1.88, 1.94 |
| App, 20,000 rows | 4 | 2.16, 2.28; 2.17, 2.20; 2.13, 2.35 | 1.22, 1.28; 1.88, 1.94; 1.27, 1.34 |
| App, 20,000 rows | 1 | 4.76, 4.77; 4.74, 4.86; 4.58, 4.83 | 3.20, 3.37; 5.36, 5.54; 3.31, 3.46 |
| `dundb join`, 500 rows | 4 | 2.23, 2.31; 1.99, 2.08; 2.05, 2.60 | 0.70, 0.72; 0.91, 1.71; 0.67, 0.70 |
| `dundb join`, 500 rows | 1 | 4.24, 5.43; 4.48, 4.76; 4.30, 4.43 | 1.20, 1.20; 1.59, 1.68; 1.14, 1.14 |
