# Heals without UDP

## Problem

At 900 ms without loss, 40 isolated members of a hosted group should converge in 10 s, with 100 missed commits over TCP
and 10 over `wss`. They took 14.7 s and 15-17 s. [Parallel connections](transport-tcp-fallback.md) had gained nothing.

## Roofline

An old connection is useless after a cut: the kernel's retransmissions back off to 2, 7, 15 and 33 s. So a device starts a
new one each second, and Linux repeats the SYNs of the earlier ones at about the same moments.

| Step, in seconds | TCP | `wss` | `wss`, before |
| --- | --- | --- | --- |
| Wait for the next SYN; the worst of 40 members | 1.0 | 1.0 | 1.0 |
| TCP | 1.8 | 1.8 | 1.8 |
| TLS 1.3 | | 1.8 | 1.8 |
| WebSocket upgrade | | 0 | 1.8 |
| Handshake, with the host's state | 1.8 | 1.8 | 1.8 |
| Entries to the host, and on to the others | 1.8 | 1.8 | 1.8 |
| **Floor** | **6.4** | **8.2** | 10.0 |
| With one more flight of slow start on either hop | 8.2 | 10.0 | 11.8 |

After 30 s, a member uploads about 10 KB and downloads 250 KB. The download fits the initial windows of about 30
connections. Over `wss` the upload has only the first one, because the others finish their upgrades a round trip later. So `wss`
meets 10 s only while each member's state and backlog fit 8 KB, or its wait for a SYN is short.

## What the traces showed

| Cause | Change |
| --- | --- |
| A connection whose SYN was repeated twice starts with a window of one segment, on the device only. It usually opens first, and took the whole upload: 4 segments, then 8. | The initiator sends nothing on a connection that took 0.5 s longer to open than another. |
| Parallel connections carried no upload until they had answered a ping. | One that has just opened is used at once. |
| A window of 13.9 KB and a ping need 11 TCP segments, so each flight spilled into a second round trip. | The window is a hard limit of 11 KB, and its packets share one write. |
| After 5 s the initiator closed connections that still had data in flight. | It first moves the session to one of them. |
| A relay is half as far as the host. So the attempts to 39 members opened first, by the hundred, and the members sent each other the backlog. | While a server is dialed for a backlog, other dials open no connection to a relay whose registration is lost, nor while that server's answer is due. |
| The upgrade took a round trip of its own. | Its request carries the first packets in a header. |
| `wss` had one connection. | The others start when the first has its TCP connection, and offer themselves in their upgrades. |
| Repeating that header's packets took 3 of 10 segments, and a TLS record waits for its last segment. | The response confirms the header, and the window starts at 7.5 KB. |

With 12 members, the share of uploaded segments that needed a second round trip was 60%, then 53% with the confirmation, and 20%
with the smaller window (one run each, on an overloaded machine).

## Results

Seconds for each heal of 40 isolated members, and the worst heal of two halves. The changes were measured in these groups only.

| Version | Path, commits ahead | All isolated | Halves |
| --- | --- | --- | --- |
| 4c80bf36: without the rule for relays and the last line | TCP, 100 | 14.8, 9.2, 9.3, 9.8 | 12.0 |
| | `wss`, 10 | 27.2, 14.0, 12.6, 12.9 | 14.7 |
| 18995408: with the rule for relays | TCP, 100 | 7.9, 8.3, 8.0 | 6.7 |
| | `wss`, 10 | 13.2, 11.6, 13.0 | 13.1 |
| A thread per core in the rig's TLS proxy, on a 32-core machine; before the smaller window | `wss`, 10 | 10.3, 10.9 | 9.3 |
| | TCP, 500 | 10.1, 9.5 | 5.5 |
| | `wss`, 500 | 11.9, 11.8 | 8.3 |

A heal over `wss` computes about 2,500 TLS handshakes in Java, on cores that real members would not share. One first
heal of 12 members with 500 commits took 29 s on the overloaded machine. It had no trace, and a traced repetition took 12.0 s.

## Not built

| Option | Assessment |
| --- | --- |
| Frames directly behind the upgrade request | RFC 6455 forbids them, so a reverse proxy may lose them. They would open every connection to the upload. |
| TLS early data, TCP Fast Open | Each saves a round trip, but the JDK's `SSLEngine` and NIO have neither. |
| An idle spare connection, which survives a silent cut without backoff | Saves 1.8 s over `wss`. It doubles a host's sockets, and needs keepalives that a cut would catch. |
| The member's own entries in its first flight | Saves 1.8 s, but a header holds only 4 KB, most of which the state needs. |
| One connection per relay for all dials | Removes most attempts, but a relay's refusal does not name its route. |

## Without hosts

An isolated device has skipped every member, and so dials all 39 at two relays. Over `wss` each attempt is a TLS connection. A trace of one heal (14.4 s) had 1,320 ends of new streams, of which
the rings keep 240. `RelayConnectionDelay` now applies the rule for relays to those dials too: they open no connection while the relay is
unreachable, nor while the answer of a likely neighbor is due. The traced heal then had 321, and took 9.9 s.

Seconds for two heals of each shape, on eight cores; the first of each is the slower, since the JVMs are still compiling.

| Version | All isolated | Halves |
| --- | --- | --- |
| 7a485dab | 11.7, 10.8 | 8.4, 8.0 |
| **With the delay** | 11.2, 9.8 | 12.4, 8.0 |
| And three likely neighbors are probed during a cut, not two; profiled. Not kept, although the traced 9.9 s had it. | 12.2, 9.3 | 9.5, 7.6 |

These differences are within the noise, because **the eight cores are saturated from the second after the heal to its end** (7.5 of 8). Over two heals, the members used 243 CPU seconds, the emulator and the TLS proxy
98, and the relays 15. TLS handshakes are a third of the members' Java samples. The earlier 14.5 and 20.0 s came from a machine that other work had overloaded too.

**The cost:** a member that only an unlikely dial can reach is found up to three round trips to the relay later. One connection per relay for all dials would avoid both, but a refusal does not name its route,
so it needs a new relay protocol.
