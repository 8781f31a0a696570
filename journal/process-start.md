# From the start of a process to the first write

## Problem

A link starts the app, so nearly every join is the first of its JVM. The network needed 0.12 s of it, and the process 2.2 s on four cores and 4.4 s on one.
[An earlier attempt](phone-budget.md) had found the profile flat, and had tried each remedy alone, where each was within the noise. They pay together, because each also
removes work from the JIT compilers, which took half of the CPU, mostly for the JDK's own code that loads classes, checks signatures and generates lambdas.

## Where the time goes

`rig bench start --link broadband`, alternating with 42a1f311 in three invocations of two joins each, on a machine of 32 cores that ran only these benchmarks, five at a time on separate
cores. CPU steal was at most 0.1%, and the emulator's packets were late by at most 0.13 s in all per invocation. The code is that of bba0403a before its last rebase.
The table has the app with default options: seconds from the start of the process, as the median of the invocations' faster joins. The limit is the floor of the link, plus 0.05 s for an empty JVM.

| Rows, cores | Build | Limit | Opened | First packet | Writable | Written | CPU |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 500, four | 42a1f311 | 0.17 | 0.88 | 1.29 | 2.12 | 2.20 | 4.9 |
| | Now | | 0.25 | 0.34 | 0.77 | 0.79 | 2.4 |
| 500, one | 42a1f311 | 0.17 | 1.68 | 2.48 | 4.06 | 4.24 | 4.1 |
| | Now | | 0.50 | 0.66 | 1.87 | 1.92 | 1.9 |
| 20,000, four | 42a1f311 | 0.64 | 0.73 | 1.05 | 2.09 | 2.16 | 5.9 |
| | Now | | 0.23 | 0.31 | 1.36 | 1.38 | 4.5 |
| 20,000, one | 42a1f311 | 0.64 | 1.43 | 1.91 | 4.47 | 4.62 | 4.5 |
| | Now | | 0.44 | 0.60 | 3.53 | 3.60 | 3.6 |

[The manual](earlier-measurements.md#a-new-process) has all six joins' medians and ranges. On one core the CPU time equals the wall time, so the process never waits for the link,
and the slowest joins were those that used more CPU. One profile each, with the JVM limited to one processor:

| Share of the CPU samples | 42a1f311, 500 rows | Now, 500 rows | Now, 20,000 rows |
| --- | --- | --- | --- |
| Optimizing compiler | 31% | 25% | 29% |
| First compiler | 18% | 18% | 20% |
| Loading, verifying, linking and resolving classes | 21% | 33% | 13% |
| Linking lambdas, concatenations and records | 10% | 2% | 1% |
| Checking the signed jar | 3% | 0% | 0% |
| Running code, with SQLite | 17% | 22% | 37% |

## Each change by itself

An app joined 500 rows over loopback, on reserved cores of a machine with a load of 15 to 90. Cells are medians of four or five alternating runs, in seconds. Single runs differed by up
to 25%. Each row adds to the previous one; a new series repeats its predecessor's last row.

| Change | Four cores | One core | Kept |
| --- | --- | --- | --- |
| 42a1f311 | 1.64 | 3.83 | |
| Bouncy Castle without its signature | 1.44 | 3.50 | As an embedded subset |
| `-XDstringConcat=inline` | 1.45 | 3.27 | Yes |
| One class per lambda, and plain record methods | 1.16 | 2.59 | No |
| One class per nest instead | 1.20 | 2.48 | Yes |
| Uncompressed class files | 1.14 | 2.27 | Yes |
| *Second series:* 42a1f311 | 1.55 | 3.61 | |
| All of the above, and NIO instead of Netty | 1.02 | 2.20 | Yes |
| A thread that loads the recorded classes | 0.70 | 2.04 | Yes |
| Two such threads | 0.79 | 2.13 | No |
| *Third series:* two threads | 0.74 | 1.88 | |
| One thread; native libraries and providers on other threads; one fsync per extracted library; no `uname`; the request before the file. Measured only together. | 0.64 | 1.88 | Yes |
| *Fourth series:* preloading all loaded classes; only the verified ones | 0.79; 0.77 | 1.90; 1.90 | The shorter list; within the noise |

The early request shows in the timeline: the first packet now precedes the return of `joinGroup` by 0.15 s on four cores and by 0.45 s on one, and used to follow it.

`dundb join` from the distribution took 2.14 s on four cores and 5.14 s on one. Calling its own device instead of an HTTP server in its own process, with C1 only and all of the above, gave
0.71 and 1.21 s, and the class archive 0.58 and about 1.05 s. The choice of collector, and compile thresholds 4 or 10 times as high, gained nothing beyond the noise.

## Options that lost

| Option | Why |
| --- | --- |
| D8 for the lambdas: 1.21 and 2.59 s | It writes class files of version 52, in which the public records are no records. It also makes one class per lambda. |
| The Shade plugin for Bouncy Castle | Its minimizer could not read that jar, and it rewrites its output in every build, which makes Maven recompile all dependents. |
| A replica on a store that opens later | The dial needs only the invitation. `EarlyStream` is adopted only if the replica's own first message equals it byte for byte, so a mismatch costs time but nothing else. |
| A class archive inside the distribution | It fits only one build of the JVM, and in JDK 17 only the same paths. So the launcher builds it on the user's machine. |
| A committed class list | Each rename would shorten it unnoticed. The build records it in about 3 s. |
| Initializing the preloaded classes | Two threads that initialize a class and its subclass can deadlock. |

The embedded Bouncy Castle has a cost: its fixes need a release of DunDB. A lambda's call has one more stack frame and a switch; its effect on warm code was not measured by itself.

A wrong guess: a recorded join sometimes loads every security provider, which looked like a lookup of a missing algorithm. A program with only `Cipher.getInstance` does the same in
half of its runs under the serial collector, because the JDK searches its modules in a random order.

## A join after a pause

Seconds from `joinGroup`, 3 s after `open`, over loopback; medians of three. The prototype's warm-up used sockets.

| Rows, cores | Classes preloaded | Warm-up of 200 rows | Of 3,000 rows |
| --- | --- | --- | --- |
| 500, four | 0.29 | 0.15 | 0.13 |
| 500, one | 0.92 | 0.43 | 0.77 |
| 20,000, four | 0.78 | 0.57 | 0.46 |
| 20,000, one | 2.43 | 1.47 | 1.59 |

`JoinWarmUp` has 1,000 rows, because a larger one is still compiling on one core when the join begins. [Its predecessor](cold-start.md) started at once, and competed with a join that
did the same. This one waits 0.3 s. It adds about a second of CPU on one core.

## A later measurement

Since the first table, `dundb join` calls `Device.preload` before picocli, and a joiner inserts its rows without lookups (778ceda2). By itself, the first moved the first packet from 0.35 to 0.27 s, and the end of
20,000 rows on four cores from 1.12 (at most 1.29) to 1.05 s (at most 1.19), in four joins each on reserved cores.

The table has every join, in seconds, alternating with 42a1f311. On the idle machine, 74ca41ab ran with five invocations at a time. A timeout of 85 s cut off many of them, and all with a pause, so few joins remain.
Those with 20,000 rows had no CPU steal and an emulator that was late by at most 0.12 s. The reserved cores were eight of a busy machine, with 2b6df7b9, at most 0.6% of steal, and 0.10 s.

| Program, 20,000 rows | Cores | Idle machine: 42a1f311 | Now | Ratio | Reserved cores: 42a1f311 | Now | Ratio |
| --- | --- | --- | --- | --- | --- | --- | --- |
| App | 4 | 2.17, 2.23, 2.28, 2.57 | 1.42, 1.46 | 0.64 | 1.83, 2.22, 2.37, 2.76 | 1.20, 1.21 | 0.53 |
| | 1 | 4.56, 5.11, 5.12, 5.36 | 3.43, 3.63 | 0.69 | 4.74, 4.85, 5.26, 5.30 | 3.04, 3.95 | 0.69 |
| `dundb join` | 4 | 2.76, 2.84 | 1.27, 1.32 | 0.46 | 2.44, 2.59, 2.65, 2.71 | 1.10, 1.22 | 0.44 |
| | 1 | 5.74, 5.91 | 2.02, 2.23 | 0.36 | 5.78, 6.00, 6.25, 6.69 | 1.59, 1.73 | 0.27 |
| App with `-XX:TieredStopAtLevel=1` | 4 | 1.87-2.11 | 1.12, 1.35 | | | | |
| | 1 | 2.95-3.41 | 2.19, 2.31 | | | | |

With 500 rows on the idle machine, the new build's runs had 2 to 13% of steal, and those of 42a1f311 at most 0.5%. The app took 0.92-1.46 s against 1.63-2.66 s on four cores, and 2.42-2.96 s against 4.01-5.34 s on one.
`dundb join` took 0.75-1.06 s against 2.09-3.07 s, and 1.38-1.85 s against 4.05-6.39 s. Those ratios, 0.56, 0.58, 0.40 and 0.35, all miss their goals. The steal makes them unreliable, but a regression is not excluded: repeat this first.

The app's CPU time on one core with 20,000 rows, from three joins before 778ceda2:

| Thread | Share | Mostly |
| --- | --- | --- |
| Optimizing compiler | 35% | |
| The group's executor | 18% | Installing rows; SQLite itself is a quarter of it |
| First compiler | 14% | |
| Preloader | 11% | Loading and verifying classes |
| Network | 10% | Decrypting and acknowledging packets |
| The app's thread | 7% | Opening the device and the group's file |
| Background | 6% | Decoding chunks, and the native libraries |

## What stands in the way

- With default options, 20,000 rows miss the goal of half: the compilers take 49% of the CPU, and the optimizing one finishes most of its methods too late to help. A library cannot
  turn it off; an app that does takes 2.25 s instead of 3.53 s on one core, which is 0.44 of the default time of 42a1f311. The rest is flat: of 4.1 s, the snapshot's installation took 0.57, the network thread 0.43 and the class loading 0.35.
- picocli takes about a sixth of `dundb join`'s CPU outside the compiler, and only the preloading overlaps it. Its class files are too old for a dynamic archive.
  A static archive holds them, and saved 12% of the CPU before the join in one trial on busy cores. It needs a second step, and a JVM that rejects it loses the JDK's own archive too.
- The other commands still serve HTTP to themselves. In `dundb sql`, the JDK's HTTP client alone takes a tenth of the CPU outside the compiler.
- Nothing here has run on Android, where the build does most of this work.

## On a faster machine

[docs/performance.md](earlier-measurements.md#a-new-process) now has commit 10fc6128 on a machine where 42a1f311 takes a half to three quarters of the times below. The network's share is larger there, so the ratios for four cores are worse
although every time is shorter. Its former table had six joins per cell, of about commit bba0403a:

| Program, rows | Floor | Cores | 42a1f311 | Then | Ratio | Target |
| --- | --- | --- | --- | --- | --- | --- |
| App, 500 | 0.12 | 4 | 2.22 (1.97-2.60) | 0.81 (0.77-0.92) | 0.36 | 0.5 |
| | | 1 | 4.38 (3.64-5.41) | 1.98 (1.87-2.51) | 0.45 | 0.5 |
| App, 20,000 | 0.59 | 4 | 2.33 (2.13-2.68) | 1.41 (1.25-1.56) | **0.60** | 0.5 |
| | | 1 | 4.77 (4.49-6.15) | 3.74 (3.52-4.03) | **0.78** | 0.5 |
| `dundb join`, 500 | 0.12 | 4 | 2.61 (2.17-2.97) | 0.73 (0.70-0.82) | 0.28 | 0.33 |
| | | 1 | 5.04 (4.37-5.35) | 1.22 (1.14-1.35) | 0.24 | 0.33 |
| `dundb join`, 20,000 | 0.59 | 4 | 2.80 (2.65-3.13) | 1.33 (1.28-1.49) | **0.48** | 0.45 |
| | | 1 | 6.14 (5.91-7.35) | 2.22 (2.02-2.30) | 0.36 | 0.45 |
