# Congestion collapse, and the backoff of devices

**Problem.** At half of its peak, a region that lost a zone never recovered ([region-runs.md](region-runs.md)). Answers came 3 to 10 s late, and each waiting device sent 3.5 packets a second, although the
[retry budget](retry-budget.md) allows 1.25. [The hosts' throttle](handshake-throttle.md) cannot end that alone, because the packets have used the queue before it sees them.

## The arithmetic

Six hosts receive 480,000 packets a second, which is **1.75 per connected device**; nine receive 2.6. At rest they need 0.4, with each other's.

| State of all 275,000 devices | Packets per device and second | Share of six hosts' capacity |
| --- | --- | --- |
| Dialing in rounds, or pinging as on a long path | 3.5, measured | 200% |
| Turns of the budget, with no answer at all | 1.25 | 71% |
| Turns while answers are over 1.4 s late | 0.23 | 13% |

So a queue must move devices to the last row. It moved them to the first.

## The model

`VirtualRegion` runs three production hosts and 300 connected production devices in virtual time, with tickets and the region's rates per device. A tenth have no UDP. Each host has a drop-tail queue of 4 s that passes
2.6 packets a second per device. TCP's handshakes, acknowledgements and retransmissions count. An earlier attempt had a queue of 200 ms, and showed nothing. This one collapsed in its first run.
It overstates the traffic between hosts, which is hardly batched at this size, and its hosts rarely reach their throttle's threshold. It has no CPU limit.

## The causes

I counted packets by call site, and then read the packets of single sessions. Each cause turns a longer queue into more packets.

| Cause | Change |
| --- | --- |
| A ticket held the path's smoothed round trip, and was erased at the next answer. After one late or failed session, the next process dialed in rounds, with up to 24 connections. | The path is stored by itself. Only a steady round trip replaces a short one. |
| A session whose least round trip seemed to exceed 1 s pinged every 450 ms. That minimum restarts after a suspicion, and a handshake's counts as at most 2 s. | Not on a path that is known to be short. |
| A dial had no measure of lateness. It closed its first socket after about 2 s, and each late answer to a probe sent another flight. | Probes carry their time. One attempt is in the queue at a time, and sockets stay for 10 s. |
| **A late acknowledgement gave no sample,** because the timeout had discarded its packet. Other samples were limited to 2.5 s, as the stalls of a connection. So each packet was overdue, and cost three pings and their answers. | Both samples count. Each end tells the other with `busy`. |
| A host ended a handshake after 6 s. Between two hosts, the confirmation passes two queues. | 12 s |
| The sessions between hosts were suspected 1.5 s after the queue had jumped, and new ones stalled at once. No commit was then replicated. | A host remembers its least round trip to each host, and waits while packets arrive. |

## Measurements

The model loses one of its three zones for 30 s. Each cell has the packets per device and second that were sent to reachable hosts, and the share of joins, reconnects and commits that were unfinished after 15 s.
Commits are 47% of those. Each row adds to the previous one, and is one deterministic run.

| Version | The last 10 s without the zone | 30 to 40 s after its return |
| --- | --- | --- |
| The transport of 7a485dab | 6.0; 59% | 36.2; 61% |
| The stored path, and the backoff of dials | 5.1; 51% | 10.3; 61% |
| No frequent pings on a short path | 2.8; 51% | 7.0; 63% |
| The device's `busy`, and the hosts' throttle (27dd45c4) | 2.5; 52% | 4.9; 58% |
| Sessions between hosts outlast a queue | 2.3; 50% | 2.3; 2% |
| Doubling intervals between pings | 2.2; 49% | 2.7; 40% |
| **Samples from late acknowledgements, and a delay per session** (60ae7de3) | 0.5; 0 | 0.6; 0 |

The fleet stays near its capacity in the middle rows, so their differences are partly chance. `CongestionCollapseTest` keeps the last row, and `LateAnswerTest` has a case for each cause.

| Other events in the model | 7a485dab | 60ae7de3, or the commit before it |
| --- | --- | --- |
| The first 10 s without the zone | 47% unfinished | 17% unfinished; p50 6.6 s. At 3.2 packets per device, none and 1.9 s. |
| All devices cut off for 20 s | No recovery: 52% unfinished after 30 s | p95 2.3 s in the first 10 s, then normal |
| The hosts receive a twelfth of their rate for 30 s | Not run at this size; no recovery with 600 devices | **Slow:** 23% unfinished 30 to 40 s later, and falling |

[Region runs](region-runs.md) has the results on separate machines. There, a host's processors are the limit of a storm, and half of their time goes to the kernel and the tunnel.
So a device without UDP now retries on its refused connection, which by counting saves eight of ten packets. I did not time that by itself.

## Options that I did not take

| Option | Reason |
| --- | --- |
| Exponential backoff in complete silence | A device cannot tell a full queue from its own outage, and `ReconnectTest` allows 1.2 s after that. A drop-tail queue passes some probes, and one late answer is enough. |
| Postponing a suspicion while heartbeats still arrive | Built first. It hid a cut of the uplink for 4 s, where `HeartbeatTest` allows 2 s. The host's `busy` gives the same when it is needed. |
| One queue delay for all sessions of a device | Built first. A prompt answer of one host erased what another's session had measured. Dials still share one. |
| Up to 2 s of jitter before an idle device dials the next host | Built. The first 10 s had 15% unfinished instead of 17%, which is within chance, and every failover was 1 s slower. |
| A sample from every overdue packet | It changed the minimum round trip of paths that had only become 200 ms longer, and `DatagramSizeTest` then saw a black hole. |

## Wrong guesses

- **The dials were the load.** Once they backed off, the queue stayed full. Flights were then a tenth of the packets, and the pings of live sessions and their answers a third.
- **The flight that repeated every 0.5 s lacked a backoff in the budget.** Its device had left the budget.

## What stands in the way

- A joiner, and a process after a network change, know no path, and dial in rounds of 1 s. A heal at 900 ms needs that rate.
- A device without UDP pays five or more packets for each turn.
- If 90% of the packets are dropped, few devices see a late answer, and the others keep the rate of complete silence.
- **The hosts' processors.** In one run at half of the peak on separate machines (27dd45c4, EPYC 9005), I followed one host. Without a zone it had 0.3 to 1.0 of its 8 cores idle for 30 s, with 2.2 to 2.8 in the kernel and the tunnel. It sent 85,000 packets a second,
  of which about 35,000 were heartbeats by counting. In the first 8 s it dropped up to 28,000 a second at its sockets. After an outage of 120 s it refused 9,000 to 15,000 dials a second, and served 1,100 to 2,000 streams.
  Those refusals are about its 46,000 waiting sessions divided by the 5 s of its longest retry-after. No backoff of a device shortens the 18 s or more that it then needs to serve them.
