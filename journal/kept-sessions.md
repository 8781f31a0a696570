# Sessions that outlast an outage

**Problem.** A device closed its streams 4 s into a silence, so the end of any longer outage cost each device a handshake, and a reconnect per group. With the
[retry budget](retry-budget.md) alone, 15,000 devices on three cores still needed 18 s to converge. On separate machines, a host that only dropped packets for a few seconds lost three quarters of its connections.

## Options

| Option | Packets per idle device at the heal | Outcome |
| --- | --- | --- |
| Only a cheaper handshake | 8 | Built too, because longer outages and restarts need it. |
| Keep the transport session, and reopen the streams | About 7, by counting | Not built. It saves one key agreement, and none of the groups' work. |
| Keep the streams, and ask each group whether it has changed | About 7, by counting | Not built. Each group would need a pass on its host. |
| **Keep the streams, with one barrier per session** | 6, of which 2 are a turn at another host | Chosen. An unchanged group costs nothing. |

A kept stream is dangerous in one way: its device was caught up before the outage, and would report that again at the first answer. So the host names the end of its backlog, and the
device's streams stay suspected until it has arrived. `DialStormTest` shows the false `caught_up` without that barrier. A suspended session leaves the group's table of sessions, so that
none of the dozens of components that iterate over it needs to know about it. Sessions still expire 30 s after their suspicion, because a host cannot tell an outage from a phone that has vanished.

## The other changes

| Change | Evidence | Gain by itself |
| --- | --- | --- |
| Admitted handshakes get up to half of a network thread's turn | They got one slot per turn, and their delay counted as pressure. An 8-core host showed 0.25-0.32 s of delay, 7,000 waiting commits, and an idle core. | Not timed. In `EventLoopTest`, 100 of them no longer need 100 turns. |
| New sessions yield to commits that have waited 200 ms | The same run | Their share falls from about 20% to 1-3%, in `AdmissionControllerTest`. |
| One confirmation, which also asks for heartbeats; a response that waits for its data; repair symbols for the known path | A new session assumed a round trip of 2 s, so each first answer had repair symbols. | A reconnect with an answer is 4 packets. The steady upstream of the runs below fell from 8,500-9,200 to 6,200-6,500 packets a second, together with the load devices' tickets. |
| A busy host lengthens both ends' timeouts | After a heal, devices sent 9,800 overdue pings a second. | With the next row, 15.4 to 8.8 s below |
| A connection at a turn starts no handshake | 850 flights a second over TCP, to hosts that the devices did not need | |
| A lost host is announced gradually | A surviving host sent 95,000 packets a second, and then lost its own connections. | On separate machines they stayed. |
| Young sessions get 4 s, and repeated failures postpone dials | See below. | A device whose sessions keep failing dials under 25 times in 120 s, not 74. |

## Measurements

**All devices cut off for 20 s.** Three hosts of one reserved core, 15,000 connected devices, 50 ms of round trip, and per second 200 reconnects and 200 commits. **One run each**, beside other work; steal was at
most 0.2 cores. The generator used 4.0 to 4.8 of its 5 cores in the first 5 s after the heal, and the hosts' code changed between the rows too.

| Version | Packets a second during the cut | Convergence p50; p99, s |
| --- | --- | --- |
| 891e8beb | 105,000-115,000 | 12.1; 23.9 |
| The retry budget, 95ee3299 | 33,000-38,000 | 12.5; 18.3 |
| Kept sessions | 27,000-32,000 | 6.5; 16.3 |
| With tickets for all load devices, and the upstream's head start | 22,000-25,000 | 5.6; 15.4, with a profiler |
| With the timeouts of a busy host, about 91d85ed6 | 23,000 | 3.7; 8.8 |
| With the backoff after answered turns | 21,000-23,000 | 5.0; 13.6, with a profiler |

**The same at twice the size, alternately** on an otherwise idle machine: three hosts of two cores, 30,000 devices, and a cut 5 s after the setup, so the hosts were still compiling. The generator used 9 to 13 of its 24 cores,
and lacked descriptors and offline devices in every run. No write was lost. Steal after the heal is in parentheses.

| Commit | Packets; MB a second during the cut | Convergence p50, s | p99, s |
| --- | --- | --- | --- |
| 9e9cf6d9 | 220,000; 207 | 29.4, 21.9, 18.3 | 50.1 (0.8-1.6), 28.6 (0.1), 25.4 (0) |
| 76cac629 | 46,000; 5 | 7.3, 4.2, 6.0 | 30.3 (0.8-1.0), 14.5 (0), 16.8 (0.1-0.6) |

So the goal of 10 s was met in one run, and is **missed** in general, at 5,000 devices per core; the target has 7,600.

**Other events**, on three cores, one run each:

| Event | Result | Goal |
| --- | --- | --- |
| One host paused for 25 s, 12,000 devices (91d85ed6) | Worst 5 s: join p99 1.3 s, commit p99 5.3 s. Nothing unfinished, and normal 5 s after the return. | 2 s: met at this load |
| About 2.8 times the estimated capacity for 40 s (91d85ed6) | All joins, with a p99 of 0.6 to 1.7 s; 87 to 100% of the commits; 3 to 30% of the reconnects. From 5 s afterward, no p99 exceeded 0.6 s. | Met, but the capacity was only extrapolated from 2.2 cores. |
| All 15,000 devices cut off for 120 s (270aaabf) | Convergence p50 17 s, p99 22 s. The time to reconnect was not measured separately. | 20 s: **missed** |
| All hosts killed, 15,000 devices (76cac629) | Convergence p50 27 s, p99 38 s, from their start | 20 s: **missed** |

**Where a heal's time goes**, in the hosts' samples of the fourth row of the first table: network threads 43%, of which sending is 9 and TCP about 10; compilers 28%; workers 19%; the collector 4%. The hosts were never idle.
The 4,000 commits and 4,000 reconnects of the outage are 20 s of a load that takes 0.9 cores beyond the idle connections. At that cost they alone need 6 s of the three cores, less what batching saves.
I did not trace the last devices. The counters suggest those without UDP, and those whose group was on its engine, since both need a new stream or session.

## Congestion

[Congestion collapse](congestion-collapse.md) has the causes that this section did not find.

On separate machines, commit 76cac629 did not recover from a lost zone. Each host accepted 5,000 streams a second and refused few, with 1 ms of queue delay, while its packets stayed at about 85,000 a second
each way. Only half of a generator's packets arrived. Earlier commits had overloaded the hosts, whose refusals then throttled the devices. **The cause is a guess:** the tunnel dropped packets, each new session was suspected after 1.5 s,
and flights to all hosts replaced it at once.

To reproduce it, I gave a generator one source address, and from the cut on one queue of 200 ms for all packets in both directions, which drops only datagrams. That patch is not kept. There were 3,000 devices, 4,400 packets a second at rest, 100 ms of
round trip, and a cut of 40 s. Each cell is one run, on four reserved cores.

| The queue's packets a second | 76cac629 | With the backoff |
| --- | --- | --- |
| 9,000, also during the setup | Convergence p99 18 s; normal after 25 s | 20 s; normal after 25 s (9713d8b9) |
| 6,000 | p50 18 s, p99 56 s | p50 8 s, p99 22 s (270aaabf) |

Neither run shows the livelock. At 6,000, **both versions kept the queue full** until the end, 70 s after the heal, with 7,700 packets a second. The old one's commits had all finished by then, while up to 1.6% of the new one's
took over 10 s. I did not find out what those packets were. During the cut, these devices sent 2.2 packets a second each, so many must have dialed without the budget.

The first backoff postponed a dial until a turn, whose answer then waited for the upstream's head start. Those delays added up to 7 s, and seed 383173 healed in 11.7 s. A postponement now ends with the flight.

## What stands in the way

- A host closes a suspected session if its group runs the engine, or if its backlog exceeds the stream's queue.
- A device without UDP probes with new connections, and often lands on another host.
- A host cannot see packets that the network drops before it, so admission control does not act on them. The share of its handshakes that stay unconfirmed would show them, but a stranger could raise that.
- A ticket is the only memory of a path. One that arrives through a long queue, or is used up by a session that then fails, makes the next process dial at the old rate. The path should be stored by itself.
- A restarted host spends its first seconds compiling. All devices find it within a second, because its resets end their sessions.
