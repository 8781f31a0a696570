# A host's CPU time over UDP

## Problem

Three hosts together spent 64, 91 and 157 ms on a join of 500, 2,000 and 20,000 rows, against 59, 80 and 106 ms over TCP (98b3b9e).
The target is no rise, and 15 ms at 20,000 rows. A host also handled all datagrams on one thread. **The target is still missed
for a lightly loaded host.**

## Profile and floor

All of the difference is on the network threads. At 20,000 rows, on a contended machine, they had 97 ms of samples per join against 42, and woke 266 times against 120:

| Part | ms |
| --- | --- |
| Building 1,250 packets: segments 6, protobuf and AES-GCM 8, erasure code about 3 | 23 |
| `sendto` | 17 |
| Sleeping and waking | 14 |
| Reading, decrypting and handling packets, mostly acknowledgements | 20 |
| Reading TCP connections | 6 |

The floor is under 1 ms for encrypting and copying 1.4 MB, plus about 4 ms for the kernel's work on 1,250 packets. A host that serves a
few joins a second is far above it, because it sleeps between any two events. Over either transport, its network threads use about 0.12 ms per time that they
are scheduled. The first guesses, erasure coding and repeated handshakes, were wrong: handshakes take 1.5-2.5 ms over both.

## Wake-ups

Events at the sender (packets, timers and tasks) for 1.37 MB and the next 10 s, and the median time in ms, in virtual time. Each line includes those above it.

| Change | `broadband` | `mobile` | `worst` | `narrow` |
| --- | --- | --- | --- | --- |
| None | 227; 771 | 312; 1,562 | 313; 4,270 | 2,046; 12,881 |
| A session postpones its obsolete deadline | 179; 772 | 273; 1,568 | 296; 4,270 | 1,436; 12,922 |
| Acknowledgements after 32 packets or 10 ms; pacing timer of 14 ms | 158; 773 | 223; 1,580 | 251; 4,269 | 1,122; 12,936 |
| **After 48 packets or 18 ms; pacing timer of 24 ms** | 130; 772 | 162; 1,595 | 225; 4,269 | 724; 12,921 |

The pacing timer is longer than the interval between acknowledgements, so it rarely fires. A delay above 20 ms would need a longer retransmission timeout.
The cost is 2% on `mobile`.

## Each change by itself

Commit e4e781bf with one change reverted, all cells side by side on four cores each. Figures are ms per join for three hosts, in two runs. The second round
repeats the benchmark in the same JVMs. The first run's first round was disturbed by the machine's other tenants.

| 20,000 rows | Process, round 1 | Process, round 2 | Network threads, round 2 |
| --- | --- | --- | --- |
| 98b3b9e | 84, 64 | 54, 51 | 19, 18 |
| **All changes** | 149, 109 | 78, 75 | 43, 41 |
| Without segmentation offload | 122, 104 | 90, 97 | 53, 53 |
| With the former acknowledgements and pacing | 142, 111 | 80, 90 | 47, 51 |
| All changes, and a join opens no TCP connection at once | 126, 98 | 62, 77 | 33, 39 |

| 2,000 rows | Process, round 1 | Process, round 3 | Network threads, round 3 |
| --- | --- | --- | --- |
| 98b3b9e | 40, 42 | 30, 33 | 8, 9 |
| **All changes** | 50, 51 | 41, 44 | 17, 18 |
| And a join opens no TCP connection at once | 50, 46 | 43, 41 | 16, 16 |

On warm hosts, the offload saves 11 ms and the acknowledgements 7 ms. In the first round, which `bin/bench-links` reports, neither exceeds the noise.
The comparison probably favours TCP: the kernel handles its acknowledgements, and sends what they release, outside the host's process.

| Option | Outcome |
| --- | --- |
| Netty's native epoll | Not built. Its datagram channel sends only from its own loop, which adds a handover per burst. `sendmsg` through JNA works from any thread, and avoids the JDK's lock around `send`. |
| No immediate TCP connection for a join | 2-5 ms, but 250 ms more for every join without UDP. Not adopted. |
| Writing segments without protobuf's builders, and encrypting in place | Not built; at most 4 ms by the profile |
| `recvmmsg` | Not built; reading takes 2 ms, mostly of single packets |
| Pausing the socket during a padded flight | Not built. It would save up to 13 wake-ups, and delay all other sessions. |

## One socket, many threads

With `SO_REUSEPORT`, sessions would be spread over all loops even on a quiet host, which costs wake-ups
([classroom-cpu.md](classroom-cpu.md)), and a second host could bind the UDP port unnoticed. So one thread reads, and above 4,000
datagrams a second hands them to the other loops by their source.

`rig bench fleet --one-upstream --groups 4000`, with the cores of `bin/bench-fleet host`, 22 s of warm-up and phases of 12 s. Three runs each, in ms:

| Version | 1,000 joins/s: p50; p99 | Cores | 3,000 reconnects/s: p50; p99 | Cores |
| --- | --- | --- | --- | --- |
| One thread (ba751ef0); a third run ran out of descriptors | 17, 170; 66, 1,899 | 4.9, 5.3 | 9, 47; 375, 355 | 3.4, 3.8 |
| Handing over only a backlog (1c1c5e1b) | 23-26; 66-70 | 4.5-4.8 | 19-22; 72, 64, 244 | 3.1-3.5 |

Handing over only a backlog left the reading thread at 73-81% of a core. That commit also gave each loop of the load generator 32 new sockets in a row.
Together they raised the median reconnect at 40% of this load from 6 to 16 ms. The rule by rate (fbbbeb23) replaced both.

## Under load, against TCP

Commit 21623395, which has the rule by rate, and 98b3b9e ran alternately on a 32-core AMD EPYC virtual machine with `net.core.rmem_max=4194304`:

```sh
JAVA_OPTS='-Xms24g -Xmx24g -XX:+UseZGC -XX:FreqInlineSize=75 -XX:InlineSmallCode=700' \
  taskset -c 16-31 bin/dundb rig bench fleet --one-upstream --groups 4000 \
  --host-cpus 0-7 --host-cpus 8-11 --host-cpus 12-15 \
  --phase seconds=10,joins=150,reconnects=500 --phase seconds=12,joins=400,reconnects=1200 \
  --phase seconds=12,joins=1000 --phase seconds=12,reconnects=3000
```

Each cell lists three runs in order. Cores are those of host 0, the upstream.

| Load per second | Commit | p50, ms | p99, ms | Cores |
| --- | --- | --- | --- | --- |
| 150 joins (warm-up) | 98b3b9e | 13, 9, 8 | 47, 20, 20 | 2.08, 1.91, 1.91 |
| | 21623395 | 12, 10, 11 | 169, 32, 37 | 2.55, 2.31, 2.47 |
| and 500 concurrent reconnects | 98b3b9e | 5, 4, 4 | 19, 11, 10 | |
| | 21623395 | 5, 4, 5 | 179, 15, 26 | |
| 400 joins | 98b3b9e | 10, 8, 8 | 86, 31, 28 | 3.71, 3.55, 3.40 |
| | 21623395 | 11, 10, 10 | 38, 36, 36 | 4.27, 4.13, 4.18 |
| and 1,200 concurrent reconnects | 98b3b9e | 5, 4, 4 | 57, 18, 17 | |
| | 21623395 | 5, 5, 5 | 23, 22, 23 | |
| 1,000 joins | 98b3b9e | 970, 10, 10 | 3829, 42, 38 | 4.42, 4.37, 4.20 |
| | 21623395 | 14, 13, 13 | **985, 777, 600** | 5.49, 5.32, 5.30 |
| 3,000 reconnects | 98b3b9e | 5, 4, 4 | 69, 34, 32 | 3.71, 3.53, 3.57 |
| | 21623395 | 6, 5, 5 | **106, 159, 101** | 4.19, 4.18, 4.12 |

No operation or check failed. In the first run of 21623395, one group delivered a replicated write only after the final join.
In the first run of 98b3b9e, the virtual CPUs waited 10.5 s for physical ones, against 0.7-2.4 s in the other runs, and the
generator used 14.7 of its 16 cores at 1,000 joins/s.

**The p99 regressed at the two highest loads:** its median is 777 against 42 ms for joins, and 106 against 34 ms for reconnects.
Host 0 uses 22% and 17% more CPU. The cause has not been identified. 1c1c5e1b had a p99 of 66-70 ms at 1,000 joins/s in a separate
benchmark, but the rule by rate is only one of the changes since.
