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

## Options that I did not take

| Option | Reason |
| --- | --- |
| Exponential backoff in complete silence | A device cannot tell a full queue from its own outage, and `ReconnectTest` allows 1.2 s after that. A drop-tail queue passes some probes, and one late answer is enough. |
| Postponing a suspicion while heartbeats still arrive | Built first. It hid a cut of the uplink for 4 s, where `HeartbeatTest` allows 2 s. The host's `busy` gives the same when it is needed. |
| One queue delay for all sessions of a device | Built first. A prompt answer of one host erased what another's session had measured. Dials still share one. |
| A sample from every overdue packet | It changed the minimum round trip of paths that had only become 200 ms longer, and `DatagramSizeTest` then saw a black hole. |

## Wrong guesses

- **The dials were the load.** Once they backed off, the queue stayed full. Flights were then a tenth of the packets, and the pings of live sessions and their answers a third.
- **The flight that repeated every 0.5 s lacked a backoff in the budget.** Its device had left the budget.

## What stands in the way

- A joiner, and a process after a network change, know no path, and dial in rounds of 1 s. A heal at 900 ms needs that rate.
- A device without UDP pays five or more packets for each attempt.
