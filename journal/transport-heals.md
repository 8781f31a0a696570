# Heals and reconnects on the UDP transport

## Problem

On the first run of the new transport, 40 isolated members of a hosted group took 23.3 and 23.6 s to converge on `worst`, on a
contended machine. Partitions into halves took 4.2 s in the same run. A reconnect on `satellite` took a median of 1.1 s more than its round trip.

The floor of such a heal is 3.6 s: a round trip for the dial, then one hop to the host and one from it. The wait for the next probe adds up to 1 s,
each lost probe another, and 300 KB at the unmeasured rate of 2 Mbit/s about 1 s.

The same scenario in virtual time, with its messages summed by second and kind of machine, showed two causes. A probe of 150 bytes allowed
no useful answer until the address was validated. And each device, being a root, was dialing all members: 1,500 openings of 3 KB started a
mesh of passive sessions. Their tips, entries and repair packets competed for the uplinks, and many sessions with the hosts ended and were redialed.

## Steps

Each line includes those above it. These are single heals in virtual time, in seconds, by the length of the isolation.

| Step | 5 s | 8 s | 20 s |
| --- | --- | --- | --- |
| A responder remembers a validated address | | 12.8 | 10.3 |
| A hosted root searches for members with a hash instead of its tips | 13.3 | 5.8 | 7.9 |
| Only two-way sessions count in the topology, with unrelated transport fixes | 16.1 | | |
| Low-priority dials start 25 ms apart | not measured | | 5.8 |

With the last step, real processes took 7.5, 6.0 and 6.0 s. The short isolation is the hard one: the sessions time out at about the heal, so the
dial to the host and all 40 dials to members left together, and were answered together. Spread over a second, most are cancelled by the host's answer.
That costs the one useful dial up to 1 s where no host answers.

| Option, reasoned only | Why not |
| --- | --- |
| Pad every probe of an active dial | 840 packets and 1 MB a minute while cut off. |
| A token that the initiator presents | Needs a new field, and state at the responder anyway to prevent reuse. |
| Delay the whole search for members | Moves the collision to a partition that is longer by that delay. |
| Spread the first dials over the whole sweep of 2.8 s | With up to 6 s of detection, a handshake and a hop, it exceeds 10 s. |

The first version renewed the remembered address once a minute. The reconnect benchmark changes addresses more often, and then paid the second round trip
again; a change of path now renews it. That benchmark also started its clock at any packet, such as the last ping of an old session
or a repeated SYN. It now ignores repeated SYNs, and runs with outages that outlast the old sessions.

Its next outage still begins before a new address is validated. With a pause of one round trip there, the catch-up beyond one round trip fell from 1,332 / 1,758 ms (median / worst)
to 274 / 1,087 on `satellite`, and from 570 / 3,964 to 168 / 1,083 on `worst`. On `mobile` it was 497 / 949 against 207 / 835. These are 16-35 samples on an overloaded machine.
The remaining second resembles the interval between probes, but has not been traced. With the pause, a change of address cost one round trip on the long paths.

## TCP and `wss`

[transport-tcp-heals.md](transport-tcp-heals.md) has the causes and later figures.

Without UDP, the floor is 5.4 s plus the wait for a probe, and each doubling of a backlog above 14 KB adds a round trip of slow start, on both hops. Isolated members took 12.6-14.8 s.
A reconnect whose first connection took a second or more now opens parallel connections, as a join does. Attempts from the outage had counted toward their number, so
none would have opened. Three isolated members then took 7.1 s, but 40 still took 14.3-14.7 s: no gain, and the cause has not been traced.
Partitions into halves went from 6.7-10.4 s to 6.1-8.3 s, in four and three heals.

Over `wss` a new connection with its answer takes four round trips, so the floor is 9.0 s plus the wait for a probe. That leaves nothing of 10 s for slow start, and `wss` has one connection.

## Idle and cut-off devices

| Measure on `worst`, 20 members | Before | Cause and change |
| --- | --- | --- |
| Background wake-ups an hour | 22,560 | Each idle Netty loop woke once a second; a far-future task stops that (1,152). Cancelling a session's obsolete deadline gained nothing (1,137): the network threads still wake seven times in 25 s, which is 1,008 an hour. Both figures include the same change to the HTTP server, which was reverted because that server must not depend on the transport. |
| Foreground packets an hour, median | 6,357 | By calculation, 3,600 are pings and their answers, 1,440 relay keepalives, and 1,200 retries after loss. With several relays, keepalives are now 20 s apart instead of 10. |
| Packets in the first minute of a cut, median | 652 | This counted repeated SYNs and the search before the device counts as cut off. The benchmark now reports these apart. |

Fewer retries after a lost ping would end more healthy sessions. A longer keepalive with a single relay would delay the
recovery from its restart, so that stays at 5 s, and such a device should still exchange about 6,400 packets an hour on `worst`.

A cut-off device kept the full rate for its two oldest searches only. If those led to dead hosts, its relays were probed every 24 s in a group of 40,
although their answer is what resumes the search. Registrations now have a share of their own.

## Not done

The sync rules that date from slow reconnects remain: the redundancy window, the switch and bridge delays, and the waits of
[backlog sources](backlog-sources.md). A dial over TCP or `wss` is as slow as before, and their removal has not been tried.
In virtual time, devices sent 4 MB of what the first host had given them on to the other two, through the redundancy window.
[heal-slack.md](heal-slack.md) has the later removals.
