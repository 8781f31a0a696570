# A host's threads, and its group commit

## Problem

In commit 42a1f311 each of 64 workers blocked in RocksDB until its group's fsync. So a slow disk also stopped requests that write nothing. The pool woke its
threads in turn, so every task ran on a core whose caches held nothing of it. Sleeping and waking were 21% of a commit, and 27% of a reconnect.

## Where the time goes

Microseconds per operation, summed over three hosts on eight cores, from async-profiler's samples at 2 ms. The load was 2,000 commits, 1,000 reconnects
or 150 joins a second from the former generator, whose busiest groups reach 300 members. CPU steal was below 0.1 cores, but other work kept the remaining 24
cores busy, and the same X25519 agreement varied by 25% between runs. One run each.

| | Commit, 42a1f311 | Commit, with this change | Reconnect, 42a1f311 | Join, 42a1f311 |
| --- | --- | --- | --- | --- |
| Sync logic | 559 | 396 | 354 | 3,967 |
| Loading groups, without their reads | 0 | 0 | 49 | 355 |
| Sleeping and waking | 463 | 227 | 555 | 3,176 |
| Curve operations | 301 | 286 | 204 | 1,139 |
| RocksDB writes; fsync | 234; 183 | 124; 84 | 16; 0 | 989; 925 |
| RocksDB reads | 3 | 2 | 84 | 1,244 |
| Transport; sockets | 218; 160 | 181; 128 | 439; 203 | 2,405; 1,773 |
| Compiler, collector and the rest | 66 | 55 | 136 | 1,584 |
| **Total** | **2,186** | **1,483** | **2,041** | **17,557** |

In a tight loop, a verification takes 67 µs, a signature 27, and an append with its fsync 99 of CPU and 290 of wall time; overwriting a block takes 53.
Inside a host, all code is several times slower than in such a loop: one insertion into the memtable takes 7 µs, and constructing an engine 37. The
likely cause is that a host which is a third busy sleeps between its tasks and finds its caches cold; no cache counter was read. So **the cost of an operation falls as the load rises**, and a
figure from a light load overstates what a full host needs.

## Decision

- **A group suspends its executor during its commit**, and holds no thread. Its events queue meanwhile, exactly as behind the blocked worker, so no rule of the engine changed. The watchdog counts the
  commit as a pending task, so a hung disk is still reported as `blocked`.
- **One writer** stores all groups in one `WriteBatch`, and starts a batch at most every 4 ms. The first version had 2 ms. A batch costs about 130 µs however small it is, so 2 ms cost each host 6% of a core at any
  load above 500 commits a second. The price of 4 ms is up to 2 ms more per join, and 4 per replicated commit, on a busy host only. [The interval now depends on who waits](host-head-join.md#what-each-change-saves).
- **One shared queue.** The most recently idle worker wakes first. Above 2,000 tasks a second one worker polls every millisecond, and the others wake only for a backlog or behind a blocked task.
- Timers of 0.5 s or more expire at multiples of 20 ms, and the groups' watchdogs at multiples of 50 ms.
- A worker encrypts and sends its own replies. That moved 64 µs per commit from the network threads to the workers; the gain was within the noise.

[host-join-cost.md](host-join-cost.md) has the table of all steps.

| Option | Outcome |
| --- | --- |
| Each group pinned to one loop per core, as first designed; [the patch](../prototypes/pinned-loops) | One run, between two of the shared queue: 1,317 µs per commit against 1,060-1,134, 1,138 per reconnect against 919-1,097, and 7,613 per join against 6,032-6,320. Its median commit took 6.7 ms against 9-10. At this load each loop is below the rate at which it polls, and a read that blocks would stop all of its groups. Not chosen. |
| Running a group on the network thread | Not built. A read that misses the caches would stop the pings of thousands of devices. |
| Letting a group run on while its commit is in flight | Not built. Every sender would have to tell the durable log from the rest. A group has at most 40 commits a second, so it would gain nothing. |
| Not suspending a group for a write of cursors only | Not built: such a write could follow the group's erasure, and list it again. So a hung writer also blocks a group that has just saved a cursor. |
| Recycling log files, so that an fsync overwrites | Not built. It would halve the fsync's CPU, but it changes how a damaged log is recognized. |
| A pass that runs only the changed components | Not built. The [head record](host-head-record.md) removes the pass from commits and reconnects, and the passes are 11% of a join. |
