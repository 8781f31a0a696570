# A classroom's joiners pull their snapshot

This replaces the parked requests of [a classroom's uplink](classroom-uplink.md#devices-that-reach-each-other-introductions). Commit eed5cdcd is the last with those. The protocol is in [the replication format](../docs/format-replication.md#objects).

## Problem

`rig bench classroom` runs whole joins in virtual time. Its first run never ended, because of [a donor's endless commits](bugs/donor-commits-without-pause.md). Then it showed:

- A parked request cost a round trip to the donor for each wave of local sharing, and a joiner's silence after 200 ms started a second transfer from another host.
  300 isolated joiners were sent 2.23 times their snapshots.
- Over TCP the donor used no address, so nothing was shared.
- The hosts' snapshot changes every 10 s during a burst, and each change voided the local offers.

## Design

| Question | Choice | Rejected |
| --- | --- | --- |
| What waits? | Only the objects. Admission, control records and manifest leave at once, so a waiting joiner can use any local peer that appears. | Parking the request |
| Who knows the peers? | The donor, which assigns four per joiner and eight joiners per peer, also later. | mDNS, as before |
| How are objects divided? | 128 KiB are outstanding at each peer, and nothing at the donor while one peer works. | Halving the nearest source's share, which suits two distant sources but ends in one slow peer's backlog |
| Which snapshot? | The one that the address already shares, until later commits exceed half of its size. | Requests by hash, which would serve any snapshot's common chunks, but need an index and a new authorization |
| A second donor | Its request names the missing objects. | 64 KiB unasked |
| When is a donor replaced on a congested link? | When the transport suspects it, or after 8 s without progress. | 200 ms of silence |
| How many transfers at a time? | An eighth of the burst, at least eight, plus one for each that was not slowed. | 56 MB, which fits only 150 Mbit/s |
| In which order? | The distant joiners first, since each needs 4-6 s even on a free link. | Arrival order, which over TCP puts them last |
| Which address? | That of any path without a relay. A reverse proxy makes all joiners of a group neighbors, which costs them a dial on their local network. | Excluding TCP |

## Results

Virtual time, 300 joiners, seed 1; p50 / p99 in seconds. "Before" is eed5cdcd with the fix of the endless commits, and "after" dad81ba9. B counts all bytes sent to the joiners until the last had joined.

| Case | Before | After |
| --- | --- | --- |
| `school`, in 1 s, UDP; the floor is 22.0 s | 29.2 / 47.9, 2.23 B, 309 admissions | 19.5 / 28.1, 1.43 B, 301 |
| The same, TCP | 23.2 / 26.9, 1.26 B, 307 | 21.2 / 26.5, 1.21 B, 309 |
| `school-local`, in 10 s, UDP | 6.9 / 12.4, 0.73 B, 302 | 3.3 / 6.8, 0.37 B, 301 |
| The same, TCP | 15.7 / 24.0, 1.25 B, 300 | 4.1 / 7.7, 0.27 B, 300 |
| A phone on `mobile`, in 60 s, UDP | 2.8 / 9.3, 13.1 B, 343 | 2.8 / 9.5, 12.4 B, 315 |

The phone's joiners only ask a second donor later; their bytes are those of 300 first writes on changing rings. [The manual](../docs/performance.md#classrooms) has the real processes.

Where the time goes on `school` over UDP: the link needs 22.0 s for the snapshots. Half of the joiners are done after 19.5 s, 90% after 25.9 s and the last after 28.2 s, so there is no tail: all of them wait
for the link. Its other bytes are the 300 admissions and first writes (0.15 B), headers (0.08 B) and retransmissions (0.15 B, most of them for packets that the full queue dropped).

On real processes, `school-local` scaled to 30 Mbit/s misses its goal because its first copies do not scale: eight transfers share a fifth of the link, and the first peer exists after 4 s. Over TCP,
a later `LocalPeers` also waits behind the objects that are already queued for that joiner.

## Short queues

A trace of the scaled `school-local` showed that its slowest joiners got their `LocalPeers` with the last of their objects, also over UDP. A stream accepts two congestion windows, which at 900 ms
is the whole snapshot. On a congested link the donor now adds 128 KiB only to an empty queue.

Virtual time, 60 joins on 30 Mbit/s, seeds 1-4; the slowest join in seconds, and the range of the bytes from the donors.

| `school-local`, in 10 s | UDP | TCP |
| --- | --- | --- |
| Before | 11.7, 11.9, 11.7, 11.0; 0.48-0.63 B | 11.6, 10.8, 9.9, 10.3; 0.38-0.46 B |
| **Short queues** | 8.1, 9.7, 10.8, 7.3; 0.34-0.49 B | 9.9, 10.6, 11.8, 10.7; 0.25-0.44 B |
| And the first two joiners open a port once the link is congested; not kept | 9.0, 9.6, 10.8, 7.7 | 9.9, 10.6, 10.5, 10.7 |

On `school`, short queues raised the median from 16.8-17.8 s to 18.6-21.2 s, because a transfer whose queue runs empty loses its turn in the transport. So they end once joiners report that they reach no peer.

Two kinds of joins stay slow, and with 60 joiners one is enough to set p99. The first eight have started before any peer exists, and share the link for 4-6 s. And a joiner whose hedged
request a second host has answered first is alone there, so it is told of no peer, and takes its whole snapshot through the full link.

## What failed

- **A fixed window** of 40 transfers on 30 Mbit/s: 31.0 s and 1.45 B for 60 joins over UDP, against 25.1 s and 1.30 B. A window that starts small costs 30 joins on 150 Mbit/s 0.3 s.
- **Judging a transfer by the smoothed round trip.** Over TCP that grows to 5 s under congestion, so every slow transfer looked normal, and the window rose to 34.
- **Tuning the window for TCP.** On real processes, 60 joins on 30 Mbit/s took 36.9 s with 8 transfers (1.25 B), 35.2 s with 16 (1.36 B), 32.0 s with up to 34 (1.47 B) and 33.9 s with 45 (1.51 B).
  At 1% of random loss a connection's window stays small, so the link is full only with so many connections that they overflow its queue. The floor is 19.5 s, and no byte arrives in the first 2 s.
  Virtual TCP has no loss, and hides all of this.
- **Exactly one admission** needs a second round trip whenever a joiner has asked two donors: the second must hear that the first has not admitted it. That would slow every failover, so it
  was not built. The remaining duplicates are such requests, mostly to an inviter that was nearer than the hosts.

## Not tried

- A joiner that serves objects while it still downloads. The first joiners of `school-local` are its slowest.
- Local sharing through a relay, for a phone that is the only donor of a large group. Its joiners are [redirected](founder-redirects.md) to earlier ones instead.
- Pacing TCP transfers by their address, as the transport does for UDP.
