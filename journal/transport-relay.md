# The relay protocol

Replaced by [transport-sessions.md](transport-sessions.md); the code is in commit 98b3b9e.

Timings are from transports and a relay in one JVM, on real sockets through the rig's network emulator,
on a busy shared machine. The emulator has no TCP slow start or packet loss.

## One flight through a relay

A join may cost two round trips. If the relay asked the target to open a socket for each dial, the kernel
would do all flow control, but that call-back adds two round trips on the target's leg. It was not built.
Instead the dialer sends the target's key with its handshake, and the relay opens a stream on the target's
existing registration. At 900 ms one way and 20 Mbit/s, where the floor is 3,600 ms:

| Route | Dial to first response frame (ms) | Then 24.6 MB |
| --- | --- | --- |
| Direct, through SOCKS5 | 3,748, 3,664, 3,646 | 19.8 Mbit/s |
| Relayed, through SOCKS5 | 3,699, 3,655, 3,650 | 19.8 Mbit/s |

The SOCKS5 negotiation is not pipelined. A server that reads each message with one `recv` would lose the
following ones, and the saving is only the round trip to the proxy.

## Stream credit was not enough

Each stream has 6 MiB of credit, so a stalled reader blocks nobody else. But a fast reader lets its sender
put all of that into the registration's socket buffers, ahead of other streams' heartbeats, and the link
layer closes a connection after 2.25 s of silence. `CongestionWindow` therefore limits the bytes in flight
on a registration by measured queueing delay. `TCP_NOTSENT_LOWAT` is unavailable in NIO, and would not
cover buffers along the path.

One stream transfers 8.2 MB while a second requests a frame every 750 ms and a third dials. One run each:

| One-way delay, uplink | Window | Longest gap of the second stream (ms) | New dial (ms) | Transfer (s) |
| --- | --- | --- | --- | --- |
| 50 ms, 20 Mbit/s | none | 2,187 | 1,433 | 3.8 |
| | first version | 1,218 | 563 | 3.6 |
| | **final** | 1,050 | 1,087 | 4.5 |
| 50 ms, 5 Mbit/s | none | 8,082 | 5,838 | 13.6 |
| | first version | 2,427 | 759 | 13.6 |
| | **final** | 1,400 | 599 | 13.6 |
| 50 ms, 1 Mbit/s | first version | 9,008 | 7,332 | 69.3 |
| | **final** | 3,924 | 2,309 | 69.4 |
| 900 ms, 5 Mbit/s | **final** | 7,703 | 11,006 | 17.0 |

"None" is `hasSpace()` returning true. The first version (commit 882112e) started with 20 Mbit/s times
the round trip plus the allowed queueing delay, which still exceeded the timeout at 5 Mbit/s. Starting
with exactly one round trip used only 94% of a 1.8 s path in the model test. A run on an overloaded machine
then had a gap of 3,222 ms at 5 Mbit/s, probably because its one round-trip sample was inflated. The final
version starts with 1.25 times the lowest of four samples. Its rows were measured at a load average above
20 and the others at about 10, so the slower transfer at 20 Mbit/s needs a rerun on a quiet machine.

**Not solved:** the last two rows. No feedback exists during the first round trip, so a window that fills
20 Mbit/s at once overshoots a much slower path. The transfer survives, but idle streams would reconnect.
A test of that transport showed that the queue then settled below 700 ms. A slow start would avoid the
overshoot and cost every large join at 900 ms several round trips.

## Registration

A proof of possession needs a fresh value. A signed timestamp depends on the device's clock and can be
replayed. A challenge takes 2.5 round trips from the dial until the relay routes, which is 4.5 s of the
10-second budget. So each registration hands out the challenge for the next one, as a single-use ticket.
Overlapping attempts present the same ticket, so only one of them registers.

With all 900 ms on the target's leg: a first registration took 4.8 s. In ten silent cuts, the relay noticed
after 1.7-2.4 s, and routed again 2.9-3.6 s after the heal.

Registrations of one key coexist and take dials in turn. "Newest wins" would make two clones evict each
other forever. A relay has no key of its own, so a dishonest relay could pass another relay's ticket to a
machine and register there with the proof. In the first version it then absorbed a share of the dials.

The relay cannot compare the signed address with its own, because it does not know its public names behind
a load balancer, and an option would leave the default open. The dialer knows the name, since it dials the
address that the target published. So a dial now names it, and the routing key is machine and address. The
price is that a relay's aliases are separate: five tests that dialed through a forwarder or another
scheme now use an HTTP proxy or a second registration, with the same faults and timeouts.

## Cost of idle registrations

3,000 idle foreground registrations cost a relay process 0.30-0.32 cores, about 100 us per second each,
and 0.014 cores in background mode. Detection within 2.5 s is what makes it expensive: by extrapolation,
85,000 foreground registrations would need nine cores. Devices whose upstream is a host should not stay
registered without need.

## A path that becomes longer

At 900 ms and 20,000 rows, the slowest join from a relayed founder took 10-11 s, and the median 4.1 s. The benchmark
raises the founder's delay after it has registered, as a phone's path changes, and `CongestionWindow` kept the window
and the base round-trip time of the short path. It then took the longer path for a queue. Now a registration pings
every 2 s, and starts over when two samples of the empty path differ from its base by an eighth.

| 100 such joins in 50 s, one run each | p50 s | p99 s |
| --- | --- | --- |
| Before (1f34fe8) | 13.04 | 33.34 |
| With this change alone (6568a6f) | 4.13 | 5.51 |
| Later, without the donor's byte window ([one-flight-join.md](one-flight-join.md)) | 4.14 | 4.41 |

## Overlapping dials

A dialer starts an attempt every second, so at 900 ms two or three sockets connected and each ran a handshake.
`PendingHandshakes` holds a later attempt's first flight until the earlier one is overdue by its own connect time.
Handshakes were 5% of a serving host's classroom profile before; the gain was not measured by itself.
