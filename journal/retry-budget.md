# One retry budget per device

**Problem.** On separate machines, a region failed first by the packet rate of its dials ([region-runs.md](region-runs.md)). A waiting device sent seven packets and 5 KB a second,
and opened several TCP connections. A host pays about 25 µs for a packet before it can refuse anything, and carries about 130,000 a second.

## The arithmetic

An 8-core host has 61,000 devices, and 10 s to take them back. That is 1.3 million packets, or **21 per device** in both directions, and 1.3 ms of CPU per device, less the ordinary load.

| Per device, in virtual time (`DialStormTest`: three hosts, one group, no relay) | Before (891e8beb) | The budget (95ee3299) | With [kept sessions](kept-sessions.md) |
| --- | --- | --- | --- |
| While cut off: packets; bytes; sockets opened, per second | 2.3; 1,040; 0.9 | 1.25; 200; 0.48 | 1.25; 31-37; 0.48 |
| Sockets held | 16-19 | 3.1-4.5 | Under 5.5 |
| End of a 20 s outage: packets up + down; streams | 22.6 + 19.0; 2.4 | 10.9 + 8.0; 1.05 | 3.0 + 3.0; 0 |
| End of a 120 s outage | 21.6 + 17.9; 2.3 | 11.3 + 8.0; 1.04 | 4.1 + 4.1; 1.0 |
| A lost host, in 30 s: packets up; sockets | 37; 10.4 | 16.6; 5.0 | 14.4; 4.3 |
| Its return: streams | 1.0 | 0.28 | 0.31 |
| 400 devices on each host that admits its minimum: the last has caught up after | 9.6 s | 7.1 s | |

The virtual network counts no SYN, and these devices are the cheapest kind: load devices have 1.6 groups, and sent 5.5 to 7 packets a second. So the old heal alone needed twice the 21 packets.

## Decisions

| Question | Choice | The others |
| --- | --- | --- |
| To whom does the budget apply? | Hosts on a path of at most 600 ms | At 900 ms of delay a heal has no second to spare, and such devices are few. Members are no shared resource. |
| How does a new process know its path? | From its latest ticket; [later](congestion-collapse.md) from an entry of its own | Without it, each app that opened during an outage dialed at the old rate. Those are 27% of the devices after 20 s. |
| How often? | One packet per 0.8 s, the hosts in turn | One per 6 s would pace a heal by itself, and cost every single device up to 6 s. 1.25 s (0.8 packets a second) was built first, and missed the 1.2 s that `ReconnectTest` allows. |
| What does a turn send? | 16 bytes that start no handshake | With flights, two thirds of the devices landed on a host without their cursor, ticket and validated address. Flights of several groups also have several packets. |
| When does a refused device retry? | At a time that the host assigns, at twice its rate of admissions | A delay from the share of refusals let the retries grow with the number of waiting devices. A single queue of reservations would keep the low rate of a storm's first second; slots are filled further as the rate rises. |
| TCP | One short attempt per 5.5 s, and none while datagrams arrive | None at all would hang a device whose outage ends, unreported, on a network without UDP. Each dial also gets one after 3 s of silence; without it, the last of three hosts was found after 19 s instead of 7 s. |
| A returning host | Dials that only bridged it end at once, and a failed upstream's dial becomes optional | Each device of its groups opened a session with it. |
| One group's flood of joins | A flight names one of 127 buckets, which take turns | Fair queues after the handshake passed `GroupFloodTest` only for a lucky joiner: its retry still waited behind the flood's. Ten other groups now join within 1.5 s; one needed 18 s. |

**It costs** a slower partial heal: if only a host other than the upstream returns, the device needs up to 2.7 s for its turn and 1.5 s for the upstream's head start, instead of 1 s.
An outage that ends, unreported, on a network without UDP takes 7.5 s to heal, and about 30 s if that path also has 900 ms of delay.

## Wrong guesses

- **The first version would show in the fleet benchmark.** It took a 20 s cut only from 24 to 18 s. Most load devices had no ticket, because the setup ended their sessions 5 ms after the answer, so they dialed as before.
- **A round trip measured at a heal is the path's.** It is the host's queue, and devices left the budget just when it mattered. A longer sample now has to last 20 s.
- **A fixed interval for optional dials is harmless.** All devices of a lost host start theirs in the same second, and they reached the returning host together.

## What stands in the way

- A joiner, and a process without a ticket or after a network change, still dial at the old rate until a host has answered.
- A device whose upstream misses a host also dials its neighbors at the relays. No benchmark has that load.
