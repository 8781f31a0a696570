# Where a classroom's CPU goes

## Problem

With 300 joiners in a minute, the three hosts together spent 114-135 ms of CPU per join, and a relayed founder 91 ms. The
target is 16.5 ms, half of Loro's. The relayed classroom's p99 was 1.60 times the floor (target 1.5).

## First profile

A sampling profile of 20 s, on contended cores, before the changes below:

| Process | Samples of 10 ms | JIT compiler | Group's executor | Handshakes |
| --- | --- | --- | --- | --- |
| The serving host | 748 | 412 | 111 | 28 |
| One other host | 360 | 220 | 26 | 17 |

The other hosts' handshakes come from hedging: on a link slower than 75 ms, every joiner dials them. In a joiner
process, the JIT compiler took 41% of the samples, signature checks 11% and SQLite commits 7%.

## First attempts

- Control records wait up to a second for the next commit when a machine has 100 sessions or more, so that an
  admission costs no message of its own.
- A group that is being joined rebuilds its snapshot every 10 s although it is never quiet. Each commit in a
  classroom's log tail has a different author, so each costs the next joiner a signature check.

They landed together, and were not measured separately. Received bytes fell from 209 KB to 192 KB per join. Donor CPU
stayed within the baseline's range, so they show no gain there.

Rejected: skipping the check of each admission's invitation proof when a host forwards it (40% of the joiner's
signature time). A host could then admit itself and receive a content key.

## Warming the donor

Twenty joins do not warm a donor. The optimizing compiler takes a method after thousands of calls, so after 1,000 quick
joins it still had 28-38% of the samples. Quick joins also lack heartbeats, hedging and wide fan-out, so the benchmark
now repeats the classroom itself in the same JVMs. Rounds alone, on busy cores under a profiler, gave 72, 59, 37 and
29 ms on the serving host.

## Second profile

The guess that handshakes, signatures and snapshots dominate was wrong: on the serving host they were about a tenth.
The cost is per packet and per wake-up, and a join has 150 members' worth of those. The members paid most, 560 ms per
join in all, because each write cost each of them a wake-up and an fsync. That saturated the joiners' processes.

| Change | Evidence before it |
| --- | --- |
| `FanOutPacer`: one batch per 600 ms during a burst of joins, in place of holding control records | 5 to 10 packets per member and second |
| A founder asks four members, not all, to confirm a batch; other confirmations wait for a pause | Inbound messages and their passes were about a third of its samples |
| A relay forwards the heartbeats for a busy machine together | The lower bound below |
| `SignatureBatch`: a joiner verifies admissions on all free cores | Two checks of 75 us per earlier member, before the first chunk |
| Cursors are saved with the next commit | One more fsync per member and second |

The machine for timings was scarce, so these were measured in groups, one run each. The same commits also stopped
members from dialing each other ([topology.md](topology.md)) and made X25519 native.

| Relayed founder | Warm-up joins, round | CPU ms per join | p99 / floor |
| --- | --- | --- | --- |
| Before, on busy cores under a profiler | 1,000, 1 | 41.5 | 2.12 |
| All but the four confirming members and the relay's change | 3,000, 3 | 26.5 | 1.24 |
| All | 6,000, 3 | 15.0 | 1.22 |

With 1,000 joiners and hosts, p99 fell from 10.8 s on 20 cores to 3.9 s on 32.

Rejected on paper: batching whenever a group is large, which would delay every write of a busy group; and hedging
later, which saves only the other hosts' handshakes and slows every failover.

## Lower bound

A throwaway program did only a donor's system calls, on one thread with 150 connections, without cryptography or
protocol. One run, on a busy virtual machine:

| Work per join | CPU ms |
| --- | --- |
| Receiving 40 heartbeats, each of which wakes the thread | 5.1 |
| Sending 50 batches | 1.1 |
| Two fsyncs | 0.9 |
| Sending 200 KB | 0.3 |

With a handshake and three signatures that is 8 ms. A warm serving host then needed 20-24 ms, and a relayed founder,
whose heartbeats arrive together, 15 ms.

## Fewer wake-ups

A temporary switch changed the variant between rounds of one run, so that all had the same warm JVMs. Figures are the
serving host's CPU ms and context switches per join, from the kernel's counters per thread. Each is one round, on ten
cores of a virtual machine whose other cores were saturated; equal rounds differ by up to 2 ms.

| Variant, default JVM options | Network threads | Their switches | Workers | Compiler |
| --- | --- | --- | --- | --- |
| None | 12.1 | 92 | 7.1 | 4.4 |
| `TickPhase`: the host asks its peers to advance their timers until their heartbeats arrive together | 10.0 | 83 | 6.8 | 0.7 |
| `EventLoopChooser`: sockets that open at a low rate share an event loop | 11.8 | 62 | 7.2 | 2.6 |
| A pool wakes its most recently idle thread (commit a456d50) | 13.4 | 88 | 6.8 | 3.1 |
| All three | 9.4 | 55 | 6.5 | 6.8 |
| All three, and every commit is forwarded at once | 15.1 | 64 | 8.2 | 5.5 |

The pool's order gained nothing measurable, and was removed. The compiler still took up to a quarter in the fifth round,
because the benchmark started hosts without the inlining limits that `bin/dundb host` sets. With those it takes about
1 ms from the third round on, and each packet costs more:

| Variant, the launcher's options | Whole process | Network threads |
| --- | --- | --- |
| None | 30.4 | 17.6 |
| All but `EventLoopChooser` | 28.1, 23.0 | 15.1, 12.0 |
| All three | 23.9, 22.5, 21.2, 21.1 | 11.5, 10.6, 10.1, 10.5 |

The neighbours matter as much as the code. Four classrooms side by side, on eight cores each, gave 19.0-22.4 ms for this
code and 19.4-28.1 ms for the code before it. Two classrooms on ten cores each gave 15.1-16.0 ms after the first round.
By then the phase survived a stall, and a host's pass over its sessions was shorter; neither was measured by itself.

The emulator has no jitter, so it shows the most that `TickPhase` can gain. A host sends three requests per connection
at most: without that limit, the simulator found devices that followed two busy peers and were asked forever.

| Also considered | Outcome |
| --- | --- |
| `-XX:+UseTransparentHugePages` | 14.5-17.9 ms against 15.1-16.0 ms, side by side |
| Two cores for the hosts alone | 19.8 ms, between rounds of 22.7 and 17.9 ms |
| Polling the sockets on a tick | Not built: four heartbeats per wake-up need a tick of 20 ms, which every write would wait for |
| Native epoll | Not built: outside the system call, the JDK's selector has 7% of the network threads' samples |
| A heartbeat every 1.25 s, with the same timeout | Not built: 43% fewer packets, but one lost packet would close a connection whose round trip exceeds 0.8 s |

## Which writes wait

Forwarding every commit at once costs 7 ms more per join, so the batches stay. But only control records and the commits
of devices that joined in the last 10 s now wait for one. Any other commit leaves at once, and takes them along. The
benchmark's classroom has no such commits; each would cost about 0.07 ms per connected member.
