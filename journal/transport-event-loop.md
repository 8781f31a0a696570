# Own event loops, and the transport's cost on a host

## Problem

Netty took 0.4 s of a cold join. On a host, one thread read all datagrams and handed them to others, each handshake changed threads
twice, and an idle connection cost 38 µs a second, against a goal of 10.

## Floors

A C program on the loopback interface of an AMD EPYC virtual machine, in µs of CPU time per packet. A send includes its delivery.

| Call | One by one | `sendmmsg`, `recvmmsg` of 32 | `UDP_SEGMENT` of 32 |
| --- | --- | --- | --- |
| Send 40; 1,215 bytes | 3.3; 3.5 | 3.1; 3.2 | 0.50; 0.53 |
| Receive | 0.44; 0.47 | 0.41; 0.43 | |

| An echo server's packets a second | Woken by each | Sleeps 0.5 ms between polls | Sleeps 1 ms |
| --- | --- | --- | --- |
| 1,000 | 31 | 54 | 42 |
| 6,000 | 21 | 15 | 12 |
| 50,000 | 10 | 5.9 | 5.5 |

**The wrong guess was that system calls need batching.** The `mmsg` calls save 0.2 µs, while a wake-up costs 15-25 µs. So sockets stay on the JDK's
API, with the existing segmentation offload, and the design avoids wake-ups.

| Cryptography, µs, warm JDK 17 | Portable | Conscrypt |
| --- | --- | --- |
| X25519 agreement | 73 | 28; the same with reused JCA objects and keys |
| Key generation | 28 | 13 |
| AES-GCM of 12; 1,150 bytes, same key | 0.3; 0.9 | 0.7; 1.0 |
| The same with another key each time | 3.5; 3.6 | 0.7; 0.8 |

## Design

| Decision | Alternative |
| --- | --- |
| One selector, task queue and timer wheel per thread, for devices and servers alike | Netty on servers: two socket layers |
| Proxies, TLS and WebSocket are Netty's handlers in an `EmbeddedChannel`, on top of those sockets | Handing such sockets to Netty's loops, which needs the send queue twice; or writing three codecs |
| A server has one UDP socket per loop, by `SO_REUSEPORT`. Its TCP port binds first and is not shared, so a second server still fails. | One reader, and a hand-off above 4,000 datagrams a second ([host-cpu.md](host-cpu.md)) |
| A loop runs one handshake per turn, after all other work; a backlog spreads over the loops | A pool, with two wake-ups per handshake |
| Above 3,000 events a second, a server's loop polls each millisecond, and other threads never wake it | |
| `Scheduler.runBatch` lets a worker encrypt and send on its own thread | A task for a loop |
| The wheel links its timers by indexes, and a ping writes no reference into its session | G1's refinement threads took 16% of an idle host's samples |
| One `Cipher` per thread and direction, which on hosts is Conscrypt's | Two per session, which with their state were 1.4 KB |
| A host caches its static agreements | Resumption, below |

A ping still allocates short-lived objects: protobuf builders, and the arrays of its packets. Young collections were 2% of an idle host's
samples, so a codec without them was not written.

The cache of static agreements stores a secret before its peer is authenticated. Otherwise the time of a refusal would tell anyone, repeatably, whether
a machine had connected. Now the first such probe destroys the evidence. The benchmark's small population hits the cache more often than a real fleet's would,
and a restart empties it; a miss costs 28 µs.

## Measurements

**A new JVM**, from `main` until the first datagram has left, with the transport alone: 551-584 ms and 2,713 classes with Netty, against 416-469 ms and 2,146
classes at commit 6fc714ef. These are six alternating runs each on a busy machine. The recorded class list of a join has no class of Netty.

**One host of 8 cores**, on an idle machine with under 0.01 cores of steal, three alternating runs each. The generator used 1.3-3.8 of its 12 cores.

```sh
bin/dundb rig bench fleet --one-upstream --group-size 16 --groups-per-device 1 --groups 8000 --joined-percent 12 --threads 10 \
  --host-cpus 0-7 --host-cpus 8-13 --host-cpus 14-19 --jvm-option=-Xmx8g --phase seconds=8,reconnects=6000 \
  --phase seconds=5,reconnects=6000 --phase seconds=17,online=100000 --phase seconds=6,online=100000 \
  --phase seconds=2,online=100000 --event kind=heap,at=37
```

| | 28e59674: the loops and the head record | With the cryptography, 4 padded packets and no reference writes | Goal |
| --- | --- | --- | --- |
| Reconnect at 6,000 a second, µs | 647, 601, 656 | 509, 520, 529 | 400 |
| Its packets up; down | 17.5; 3.4 | 8.5; 3.4 | |
| Idle connection of 100,000, µs a second | 15.5, 15.7, 15.6 | 12.6, 11.9, 12.8 | 10 |
| Live heap per connection, groups included | 7.3 KB | 5.9 KB | 8 KB |

One run of each commit failed a check whose text was not kept. A similar run reported a third copy that a quiet fleet had not made. The changes of the second column
were not timed one by one; the table of floors gives each one's size. The loops were not timed apart from the head record.

With only 3,300 connections per host, an idle one costs 31-34 µs a second, against 29-34 at commit 42a1f311: each ping still wakes a thread there.

**What is left**, from a host of 4 cores on a busy machine, as shares of its samples. Both goals are missed.

| Idle, 18,000 pings a second | % | 3,000 reconnects a second | % |
| --- | --- | --- | --- |
| Sending, which on loopback includes the delivery | 32 | Curve operations | 26 |
| Sleeping and polling | 17 | The rest of Noise; 3 of it for a cipher that noise-java creates and nobody uses | 10 |
| Receiving | 9 | The group, on a worker | 23 |
| AES-GCM | 8 | Sending; receiving | 8; 3 |
| The session's logic, mostly at its first access to each object | About 30 | Sleeping and polling; garbage collection | 6; 3 |

[Resumption](transport-resumption.md) and [heartbeats](heartbeats.md) came next.

## Overload

`InitiationReader.queueFlight` is the one place before the key agreement, for UDP, TCP and relays. `SessionNetwork.setHandshakeAdmission` installs a
controller there; none is built yet. `SocketTransport.countUnsentBytes` and `getHandshakeDelayMillis` are its inputs. It does not learn whether a flight is a join,
which would need an unauthenticated hint in `Initiation`.

A kernel accepts TCP at once while a busy host's UDP answer waits, so each joiner took the delay for a firewall, and opened eight connections. `Response.queued`
prevents that once the handshakes wait for 10 ms. It cannot help while the datagram waits in the socket's buffer.

A join in a new process still opens one connection beside UDP. Without it, the tenth of users behind a firewall would wait 250 ms more.
