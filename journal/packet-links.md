# Packet-level links

## Problem

The [byte-level emulator](link-emulator.md) has no slow start, loss or UDP. It gave about 4 s for any join at 900 ms; with
the kernel's TCP and 3% loss, commit 98b3b9e takes 12.7 s for 2,000 rows (median of 30). A p99 needs hundreds of joins, so
many devices must share a warm JVM, each behind its own link, and an older build must run unchanged.

## Design

| Question | Choice | Rejected, without being built |
| --- | --- | --- |
| What emulates? | One thread in the rig's JVM, which reads TUN interfaces through JNA. Cuts, stalls and counters are shared with the byte-level emulator, and the model is tested in virtual time without root. | `tc netem` has no per-flow UDP filter or stall at a byte. A C program needs a compiler and a control protocol. |
| Which device sent a packet? | Each device has a network namespace and its own event loops, through reflection on one field. A socket that another thread opens has no route, so it cannot bypass the link. | A JVM per device is too slow for 300. A bind-address option would not exist in older builds. |
| How do joins stay independent? | Batches over many groups, erased after each batch. | In one group, earlier joiners become donors, and their admissions outweigh a small group's rows. |

A relay is in the middle of a path: each hop has half of the delay, jitter and loss. That favors a relay that terminates TCP,
whose hops each see half of the round trip.

## What failed

- **A nice value of -19 did nothing.** On a saturated machine the emulator's thread waited for CPU for 8.8 of about 13 s, and
  1.38 MB over TCP on `broadband` took 6.4 s. With autogroup scheduling, nice values count only within a session. In its own
  session with an autogroup nice value of -10, and starts 0.7 instead of 0.4 s apart, the transfer took 1.10 s.
- **`NetworkInterface.isUp` threw in devices' namespaces.** The JDK listed an interface of the process's first namespace,
  because that one had an IPv6 link-local address. The rig's interfaces now have none.
- **Twenty warm-up joins are too few for overlapping joins.** For 100 joins of 2,000 rows on `worst`, p50 / p99 were
  3.95 / 4.57 s. With 100 for the joiners and 1,000 for the donors they were 3.75 / 3.84 s, and the cell took 117 instead of
  66 s (one run each, on a shared machine). `bin/bench-links` uses the latter.
- **The test machine's kernel defaults to BBR.** Each namespace's route selects CUBIC, the default of Linux and Android.

## Calibration

`dundb rig bench link --link PROFILE --duration-s 20`, on 8 cores at a load average of about 20. Delay and loss come from
20,000 small datagrams each way; rate and queue from full-size ones at 1.5 times the rate.

| Profile | Delay down, p50 / p99, ms | Loss down / up | Rate down / up, Mbit/s | Delay down with a full queue, ms | CUBIC goodput, Mbit/s |
| --- | --- | --- | --- | --- | --- |
| `broadband` | 50.2 / 53.9 | 0 | 20.00 / 5.00 | 150.5 | 19.31 (19.31 expected) |
| `mobile` | 66.0 / 71.3 | 0.86 / 0.91%, in bursts of 2.9 / 2.8 | 8.90 / 2.97 | 265.7 | 1.95 |
| `satellite` | 450.2 / 454.7 | 0.88 / 0.99% | 19.79 / 4.95 | 1,350.5 | 0.45 |
| `worst` | 900.2 / 904.3 | 3.03 / 2.94% | 19.40 / 4.83 | 2,700.5 | 0.05 |
| `narrow` | 300.5 / 304.9 | 0.88 / 0.99% | 0.99 / 0.49 | 358.8 | 0.57 |
| `policed` | 50.2 / 53.6 | 0 | 2.04 / 5.00 | 50.8 | 1.92 |

Median delays up were within 0.3 ms of these. Jitter never reorders, so closely spaced packets wait for the slowest before
them: the median on `mobile` is 66 ms, not 60. A packet costs the emulator roughly 20 microseconds, two thirds of it in the
kernel.

## Several threads

The one thread saturated in fault tests of 40 devices. Most of its time is in `read` and `write`, because a write to a TUN interface runs the kernel's
whole receive path. So the router kept its single thread and its exact model, and the system calls moved to readers and writers. Sharding the router too was not
needed. A writer is chosen by source and destination, so that a relay's packets use all of them and each flow keeps its order.

`rig bench link --link worst --duration-s 3 --load-devices 300`, on eight cores that also ran the load's two senders; one run each, of about 25 s:

| Threads | Further packets a second | Delay down, p50 / p99, ms | Delay up, p50 / p99, ms | Late, ms |
| --- | --- | --- | --- | --- |
| One | 50,000 | 900.3 / 942.7 | 900.2 / 900.7 | 460 |
| One | 97,700 | 901.5 / 1,292.0 | 913.3 / 1,286.5 | 20,444 |
| Five | 100,000 | 900.3 / 901.1 | 900.3 / 900.5 | 166 |
| Five | 200,000 | 900.3 / 908.2 | 900.3 / 901.4 | 537 |

At 200,000, the rates were 19.40 and 4.85 Mbit/s, and the losses the same packets as without load. The late time is now that of the latest thread.

## Text

Generated text had 363 words, and compressed far better than real text. Snapshot sizes in KB:

| Text | 500 rows | 2,000 | 20,000 |
| --- | --- | --- | --- |
| 363 words | 35 | 114 | 1,071 |
| With invented rare words, 8,000 in all | 47 | 153 | 1,288 |
| **25,000 in all, the default** | 50 | 166 | 1,421 |
| English: Debian's `fortunes` and WordNet's examples, no sentence twice | 46 | 159 | 1,372 |

The English rows came from another generator with a like schema, through `--dataset`; with its own small vocabulary it gives
32, 106 and 973 KB. Invented words match only the size, so judge a compression dictionary or model on real text.

## Loro on the same links

Loro 1.21.4 with those 20,000 English rows: a shallow snapshot over a compressed WebSocket, 3.7-4.3 MB of IP packets, until
the first write is persisted. Seconds, median / maximum of 21 joins, each in a new Node.js 20 process, with every row checked.
The machine was saturated, so the last line subtracts the time for which the joiner's main thread waited for CPU. The
server's wait is still in it.

| Server | `broadband` | `mobile` | `satellite` | `worst` | `narrow` | `policed` |
| --- | --- | --- | --- | --- | --- | --- |
| CUBIC | 3.4 / 3.9 | 10.2 / 21.6 | 67 / 81 | 206 / 256 | 76 / 88 | 15.7 / 16.1 |
| BBR | 3.4 / 3.8 | 5.5 / 6.9 | 15.2 / 33 | 36 / 61 | 37 / 41 | 15.6 / 16.1 |
| The better median, without that wait | 2.7 | 4.6 | 14.5 | 35 | 37 | 14.8 |

## Why several machines

One 32-core machine left two questions. Which misses of the matrix are the product's, and which come from cells that
compete for cores (a relayed cell took 4.2 s alone and 11.4 s beside others)? And do 100,000 simulator seeds pass, which
would take that machine hours? So each cell, and each range of seeds, runs on an 8-core machine of its own.
