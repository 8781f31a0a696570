# A region on separate machines

## The questions

One machine cannot answer these, because its hosts share cores with their generator, and no packet between two hosts can be dropped there.

1. **Late or lost?** Two runs of earlier releases ended with a joiner that lacked a replicated write. Does any replicated write
   leave all disks under slow hosts, a partition between hosts and an erased disk? The check now waits for a quiet fleet and reads the disks.
2. **Whose collapse?** One host stayed overloaded after 1,500 joins a second, but so did its generator. With generators on machines of their own, does a host recover?
3. **What does the peak cost per core,** with groups of the target's sizes, fan-out, real interrupts and a network between the hosts? What fails first in each event of the target?

The smallest fleet that has zones and a choice of owners is six hosts. With four cores each they have a third of a region's cores, and get a third of its load.

## The machines

Six hosts of 4 virtual cores and three generators of 8, all AMD EPYC 7003, with 25 ms of one-way delay. Their network is a tunnel, which takes 0.3 to 0.6 of a host's
cores under load. Two of the six hosts lost 1 to 2.4 of their cores to steal for most of the time, so the fleet had slow hosts without any event.

## Before admission control, commit eed5cdcd

**Whose collapse? The hosts'.** Two runs never got through their setup, which connects 48 devices at a time per host:

| Run | What happened |
| --- | --- |
| 180,000 devices | At 14,000 connections per host, one host's handshakes queued for 2 s. Within 12 s all hosts' did, established sessions timed out, and each host received 25,000 packets a second instead of 14,000. The first host then stayed saturated for four minutes. It had 19,000 of its 30,000 connections when it collapsed again, seven minutes later. One generator was saturated too. |
| 54,000 devices | The same, from the host with the most steal. Here two of the generators were about two thirds idle, so they do not keep it going. |

**Late or lost? Late.** 9,000 devices in 7,000 groups made 1,500 commits, 300 reconnects and 30 joins a second, and five times that for 20 s. Two hosts were limited to
0.7 cores for 115 s. Two others were cut off from the remaining hosts for 25 s, but not from the devices; in that time a fifth was erased. Later two were cut off from everything for 20 s. One run each:

| Hosts | Commits that took over 10 s: before; during the faults | Devices that had not converged 60 s after each partition | Refill of 3,500 groups | Groups that lost a replicated write; that lack a copy |
| --- | --- | --- | --- | --- |
| 42a1f311, without zones | 43-66%; 75-99.9% | 18.5%; 15.1% | 182 s | 0; 0 |
| eed5cdcd | 1.0-1.7%; 62-99.3% | 7.1%; 7.8% | 124 s | 0; 0 |

So the symptom of the two old alarms, a device that lacks a replicated write for 20 s and more, appears in thousands of devices of 42a1f311 while every owner's disk ends
up complete. That explains the alarms without a loss. It cannot prove what happened in those runs, whose disks are gone, and few writes were replicated at all during these faults.

What else the run of eed5cdcd showed:

- One slow host that still answered kept 14 foundings unreplicated for 60 s. A device never moved a write to another owner.
- A slow third owner pushed groups from the replication stream to sessions and engines on the two healthy ones, whose load doubled.
- 3,000 devices held about 17,000 TCP connections at once, because fallback dials to slow hosts piled up.
- The generator exaggerated the unfinished commits: its devices never send a replicated entry again, so an erased host refused their next one for the gap.

## With the first admission controller

Six hosts of 4 cores in three zones, and nine generators of 4. On these machines a packet costs about 25 µs in the kernel and the tunnel: 18,500 idle connections took
1.4 of a host's cores, so its JVM gets about two.

**16% of a region, commit 9acc0e92.** The fleet was over its capacity from the start, and refusing became its main work. One host refused 22,000 dials a second, which were 58 MB, and
served 380 streams, against 1,240 before. Its connections fell from 17,500 to 1,600, because devices left working sessions to hedge. The generators ran out of
descriptors and exited, so there are no latencies.

**7% of a region,** 38,500 devices, with the hosts of commit 3cd871e7. Two generators failed at the end, so the latencies are those of the other seven.

| Seconds | Event | Join p50 / p99, ms; within budget | Commit p50 / p99, ms | Cores per host's JVM |
| --- | --- | --- | --- | --- |
| 0-40 | None | 144-172 / 731-1,883; 100% | 80 / 114-128 | 1.0 |
| 40-60 | Classrooms | 162-177 / 430-595; 99.8-100% | 82 / 121-128 | 1.1 |
| 60-90 | A zone drops all packets | 498-1,673 / 2,765 and more; 14-32% | 1,486-3,716 / over 15,000 | 2.0 |
| 90-130 | **None: the zone is back** | 650-1,531 / 3,503 and more; 10-29% | **86-89% over 15,000** | 1.8 |

The fleet did not recover in the remaining 230 s, which had further events. **The heal was worse than the fault.** Each host then had 2,200 groups to repair, each by
engines and sessions, and that work did not wait for admission. Queues reached 7 to 28 s, repairs timed out and began again, and 2,400 were still pending after 80 s. The returning hosts
also received 55 MB of padded dials a second. An erased host was refilled at 2.1 MB/s. No write was lost in the 10,889 groups that were checked.
The generators lacked descriptors for 5,000 to 156,000 dials in each of these intervals, so real devices would have sent more.

## With repair by tails, cheap refusals and heartbeats

The same 7% of a region on new machines of a later processor generation, so the tables above are no exact baseline. Run A had nine generators, and commit 6f1bcb12 with
the changes of 998409e2 and 09b65183. Run B had 21 generators and commit 0a5b5a31. Each is one run. The worst of the machines lost about two of its four cores to steal throughout, and the busier hosts 0.3 to 1.4.
Ranges are over intervals of 10 s, and times are in seconds.

| Event | Run A | Run B | Goal |
| --- | --- | --- | --- |
| None: joins within their budget | 98.3-100% | 97.8-100% | 99% |
| Classrooms | 98.4-99.5% | 94.4-96.9% | 99% |
| A zone drops all packets: join p99 | 6.7 to over 15; 12 unfinished | 3.8-9.3; none unfinished | 2 |
| Its commits that took over 15 s | 0.1-12% | 18-50% | None |
| Convergence after its heal, p99; time until latencies were normal | 4.4; 20 | 25; 30-40 | 10 |
| One slow host: join p99 | Its limit of one core hardly bound | 1.0-1.7 at 0.4 cores | 1.5 |
| All devices cut off for 20 s: convergence, p50 / p99 | 9.9 / 16.8 | 24.6 / 38% over 60 | 10 at the p99 |
| Five times the joins and reconnects, three times the commits | All finished; join p99 1.3-1.6 | | |
| 15 and 9 times, before the previous storm had ended | | 2-3% of reconnects and a quarter of commits served; not normal 30 s later | 90% of capacity |
| An erased host | 305 MB in 37.5 s; join p99 3.0 at first | | 50 MB/s |
| New processes without an event: p50; slowest | 1.4-1.5; 4.1 | 1.0-1.3; 3.4 | |
| Groups that lost a replicated write or lack a copy | 0 of 14,000 | 0 of 14,000 | 0 |

A join's p99 without an event is 0.7 to 6.1 s. Those joins are mostly within their budget, which grows with the group's bytes. In run B, 60 reconnects before the first fault took over 15 s; I did not find out why.
Its generators also ran out of offline devices during the overload, so about a quarter of those reconnects were never sent.

**My wrong guess was that run A's generators held the results back.** They were saturated in each storm, with turns of 1.4 s, so I added twelve. The results got much
worse: slow generators had spared the hosts. Run B's still lacked descriptors for up to a million dials in 10 s, so real devices would send more yet.
The commits differ too, in the device's dials on long paths, so I cannot attribute all of the difference. This is the traffic:

| Run B, per host | Packets in; out, per second | Dials refused; streams served, per second | Computing | Kernel and tunnel | Stolen | Idle |
| --- | --- | --- | --- | --- | --- | --- |
| No event | 4,200-7,000; 6,500-10,500 | 0; 120-140 | 15-18% | 15-18% | 0-15% | 48-65% |
| The first 10 s without a zone | 45,000-68,000; 29,000-36,000 | 3,400-4,000; 250-450 | 28-35% | 30-43% | 10-35% | 5-18% |
| 10 to 20 s after the outage | 64,000-72,000; 58,000-65,000 | 6,000-7,000; 600-930 | 33-38% | 43-45% | 13-23% | 3-8% |

**What fails first is the packet rate of dials.** A waiting device sends seven to eight packets and 5 KB a second, against 0.7 packets at rest. A host spends about ten packets on each dial that it refuses, and serves
half of the 1,900 streams a second that the fastest host reached in run A. Admission control cannot shed that cost, because much of it lies in the kernel.
After the outage, reading TCP alone is 7.5% of the hosts' samples and UDP 12%, although only a tenth of the devices need TCP. So the next change belongs on the device: one small packet
until the host has answered it, no TCP fallback while UDP is answered with refusals, and one retry budget for all of a device's groups. I did not trace the last devices; a refusal tells them to wait for up to 30 s.

The limit for the storm is 38,500 devices with 1.6 groups at about 0.5 ms each, on 12 usable cores: under 3 s.

## At full size

**The question:** at what share of the target's peak do nine hosts of 8 cores saturate, and on what? Extrapolating the 7% above gives 10 cores per host, of which 3 to 4 are
the network's. But a busier host batches better, and those runs overstated the fan-out: 61% of their devices were connected, so each commit had 20 deliveries. The
target has 550,000 of about 27 million. These runs use 400,000 groups, of whose devices 30% are connected at the peak; more would not fit the setup's time.
Then, at the highest load that leaves room for the loss of a zone: which events does the fleet survive, before and after the changes to dials, repair and refill?

### Before: commit 891e8beb

Nine hosts and 18 generators of 8 virtual cores, EPYC 7003, with 50 ms of one-way delay. One run, in which the load rose in steps. Each step also connected its further
137,500 devices within 15 s, which is about 9,000 reconnects a second on top. Ranges cover the intervals of 10 s after that, or the hosts. Times are in ms.

| Share of the peak | Join p50 / p99; within budget | Commit p50 / p99 | Cores per host: user; kernel and tunnel; stolen; idle | Thousand packets a second per host: in; out |
| --- | --- | --- | --- | --- |
| 25% | 252-260 / 954-1,320; 96-98% | 140-148 / 211-284 | 0.9-1.5; 1.2-1.4; 0.3-3.6; 1.9-4.9 | 8-9; 15-17 |
| 50% | 276-292 / 1,443-1,577; 86-93% | 153-162 / 577-2,765 | 1.8-2.6; 1.6-1.9; 0.6-2.4; 1.1-3.8 | 19-28; 33-43 |
| 75%, after 30 s | 64% unfinished | 98% unfinished | 2.5-4.3; 2.4-3.0; 0.1-2.2; 0.7-1.0 | 61-111; 59-91 |
| Back at 50% for 100 s, 30 s after a zone's return | 7-12% unfinished | 71-87% unfinished | 3.3-4.3; 2.0-2.6; 0.1-1.5; 1.0-1.3 | 40-47; 34-70 |

No replicated write of the 400,000 groups was lost. The limit for this mix is not the link: at 50% a typical join takes 70 ms longer than on an idle fleet.

**Each quarter of the peak costs about 1.4 cores per host,** so the peak would need over 6 of the 8, of which steal took up to 3.6. At 50%, the JVM's samples were:
transport logic 30%, sync logic 25%, RocksDB reads 17%, curve operations 9%, garbage collection 8%. Loading head records was 18% by itself, mostly on the two owners that have no device of the group.

**What failed first was the replication stream, not the dials.** I had expected the packet rate again. On one host:

| Seconds after the step to 75% | Appends stored from the stream, per second | Engine loads per second | Established tasks waiting | Connections | Packets in, per second |
| --- | --- | --- | --- | --- | --- |
| Before | 870 | 5 | 0 | 41,000 | 20,000 |
| 10-20 | 1,360 | 68 | 6,800 | 51,000 | 62,000 |
| 20-30 | 370 | 320 | 7,700 | 41,000 | 84,000 |
| 30-40 | 0 | 550 | 0 | 20,000 | 93,000 |

The host kept admitting 1,300 streams a second while established work waited. Appends then missed their 2 s deadline, and each such group moved to an engine and sessions, which cost several times
more. Devices left the slow hosts for equally slow ones, and only then came the storm of dials. After the zone's return the same host loaded 1,700 engines a second, and stored 43 appends from the stream.
The fleet did not recover in the 190 s at half the load, so the zone's loss and the outage of this run say nothing by themselves.

### With one retry budget per device, and retries on the stream: commit 96ce0301

The same fleet on EPYC 9005, so it is no exact comparison. One of 16 generators never finished its first sessions, for a reason that I did not find. I stopped it and renumbered the others' files for the report, so each load is
15/16 of the planned one. Two hosts lost 3 to 4 cores to steal for much of the run. One run; times are in seconds.

| Event at 47% of the peak | Result |
| --- | --- |
| None | 89-99% of joins within their budget; commit p99 0.2-0.7 |
| Classrooms, 400 joins a second more | 83-87% within their budget; commit p99 2.6 and more |
| A zone drops all packets, during those | 3-20% of joins and 35-65% of commits unfinished after 15 s; convergence after the heal p99 27 |
| One host has two cores | Join p99 1.2-15; that host's connections fell from 39,000 to 8,000 |
| All devices are cut off for 20 s | Convergence p50 12, p99 23 |
| All hosts are killed | Ready after 2-8; convergence p99 36 from the restart |
| A host is erased | 5.3 GB in 230, or 23 MB/s; 86-96% of joins within their budget |
| **94% of the peak** | No collapse: join p50 0.34-0.38, commit p50 0.22-0.93; 2-5% of operations unfinished; 4.2-4.7 cores per JVM |

The fleet now recovered within 30 s of each fault, and lost no replicated write in 375,000 groups. Generators lacked descriptors in each storm and near the peak, where one needs over 20,000.
That probably explains the unfinished operations at the peak, and it spares the hosts in storms.

**A lost zone cost the other zones their connections.** Within 2 s a surviving host told every session that an owner was unreachable, which made those devices dial. It then dropped 29,000 packets a second,
and its own connections fell from 45,800 to 11,800 in 6 s. So the whole region reconnected, not a third of it. That host refused 30,000 dials a second, and served 2,000.

### With kept sessions and paced routes, on smaller generators: a failed run

Commit 14bafb0b with the five host commits that followed it, on EPYC 7003. To have more descriptors I used 34 generators of 4 cores instead of 16 of 8. One was again too slow in its setup, and was left out.

**The fleet collapsed when the zone was cut off, and never recovered:** 60-95% of all operations stayed unfinished for seven minutes. No replicated write of the 388,000 groups was lost.
This time the surviving hosts kept their connections, and had no waiting work. Each accepted 5,000 to 8,000 streams a second, ten times the normal rate, while one generator held 23,000 dials and 4,200 sessions.
Only 270,000 of the hosts' 650,000 packets a second reached a flow that was still open.

I changed two things at once, which was a mistake. The generators had turns of 2 to 5 s, so they may have abandoned each handshake before they read its answer. Or the new dial has a fault that sustains itself.
**The next question** is which: the same events, with 28 generators of 8 cores.

### The answer: congestion collapse in front of the hosts

Commit 3bd760be, which also has the backoff for young sessions, with 28 generators of 8 cores on EPYC 7003. One run; an earlier attempt was wasted, because I gave it a start time in the past.
Before the first fault the hosts lost at most 1.2 cores to steal. The generators' longest turn stayed below 1 s, so **they were not the cause**: the fleet collapsed in the same way.
The later events ran inside that collapse, and say nothing by themselves. No replicated write of the 400,000 groups was lost.

| Event at half of the peak | Joins | Commit p50 / p99, s | Target |
| --- | --- | --- | --- |
| None | 98.5-99.5% within their budget; p50 0.25-0.26 s, p99 1.1-1.4 s | 0.14 / 0.22-0.26 | 99% within their budget: **missed** |
| 425 more joins a second, in classrooms | 93-98% within their budget | 0.14 / 0.21-4.3 | 99%: **missed** |
| A zone drops all packets for 30 s, during those | 13-76% unfinished after 15 s | 57-92% unfinished | Join p99 2 s: **missed** |
| The first 30 s after its return | 56-60% unfinished | 75-82% unfinished | Convergence in 10 s: **missed** |

| Thousand packets a second | Generators send | Hosts receive | Hosts send | A host's cores: user; kernel and tunnel; idle |
| --- | --- | --- | --- | --- |
| No event | About 95 | 113, including each other's | 258 | 1.7; 1.8; 4.1 |
| 30 s after the zone's return | 1,160 | 680 | 670 | 4.1; 2.2; 1.3 |

So about 40% of the packets never reached a host's socket. I captured 12 s of one generator's packets, shortly after the restart of all hosts, and followed 23 flows:

- **Answers came seconds late,** often 3 to 10 s after the flight, and after the device had given up that socket. The hosts had no waiting work in the previous run, and the restart also delayed them here, so the queue is
  probably the tunnel's. I did not measure it there.
- Flights were a quarter of the packets sent, and over half of those had 1,200 bytes. One flow repeated its flight every 0.5 s, ten times, without any backoff.
- TCP was another third, with 5,300 new connections a second for 10,000 devices, although only a tenth need it. The generator held 14,000 TCP sockets, and lacked descriptors.

**Commit 96ce0301 recovered from the same event, so this is a regression,** although that run had faster processors. My explanation is that its hosts were the bottleneck, so they refused dials and named retry times. Cheaper handshakes moved
the bottleneck in front of the hosts, where admission control sees nothing. Neither a local run behind a packet limit nor the simulator reproduces it; [kept sessions](kept-sessions.md#congestion) has that attempt, which had no long queue.

What to try, in order:

1. Reproduce it locally with a shared queue of several seconds in front of the hosts.
2. On the device, double the timeout of each unanswered flight, keep its socket open for a late answer, and charge every flight and connection to the retry budget.
3. On the host, treat a rising share of handshakes that are never confirmed as overload, and refuse with a retry time.

An idle connection also costs a host 0.5 packets a second, which is two thirds of all that it sends at this load. These runs took 413 core-hours.

### Where the queue is

**The question:** is the queue of seconds in the hosts' network, in the generators' or in the hosts' processes, and does a third of the region reproduce the collapse? Three hosts and nine generators
get a third of the groups and of the load, so each host has the same work as before. Every machine pings every host each 2 s. If that reproduces it, candidates can be tried at a third of the cost, before the full size.

It did not collapse. Commit 7a485dab ran on EPYC 9005 without steal: the join's p99 was 1.2-1.7 s while one of the three hosts was cut off, and convergence took 5.0 s at the p99 after a 20 s outage, and 30 s after a restart of all hosts.
Pings stayed below 20 ms, and reached 340 ms during the restart, when a host's own queue delay was 6.3 s. So in this run the long queue was inside the host. The collapse needs slower processors, or devices that have several owners.
After the restart, 4% of operations stayed unfinished because of the generator: it never closed the UDP sockets that a storm had made it open, and so had no descriptors for TCP. It now closes them.

**The next question** is whether the device's backoff and the host's handshake throttle end the collapse at full size, and what each further event of the target then costs.

### With backoff: no collapse at half of the peak

Commit 1fdf3eae, on nine hosts and 48 generators on 24 machines, all EPYC 9005 with at most 0.5 cores of steal. No generator lacked descriptors. One run. The fleet recovered from every event, and no replicated write of the 400,000 groups was lost.
The processors are faster than those of the collapse, so this run alone does not show that the backoff ended it; [the model](congestion-collapse.md) does, in virtual time. Times are in seconds.

| Event | Result |
| --- | --- |
| None; classrooms | 99.1-99.7% of joins within their budget; 96.6-99.1% |
| A zone drops all packets | Join p99 6.3, 4.1 and 2.1; 4.5% of commits took over 15 in the first 20 |
| One slow host; a zone with loss and slow fsync | Join p99 1.2-1.4; 1.3-1.6 |
| Outage of 20; restart of all hosts; outage of 120 | Convergence p99 10.8; 22.6; 33.1 |
| An erased host | 5.4 GB at 123 MB/s |
| The peak; 1.5 times its rates | Join p99 1.9-3.3; 1.8-2.5. Two hosts shed most of their connections. |

**The next question** is whether the fleet also recovers at the whole peak, where the loss of a zone leaves too little CPU. That stands in for the slower processors.

### At the whole peak

Commit c1febef4, on the same kind of machines, with 1,000 joins a second in the burst. One run; no replicated write was lost. Without an event, 94% of joins were within their budget, and a host's machine used 4.7 to 6.7 of its 8 cores.

| Seconds | Event | Joins unfinished after 15 s | Commits unfinished | One host's cores: user; kernel and tunnel; idle | Its work that waits for admission |
| --- | --- | --- | --- | --- | --- |
| 20-30 | None | 0 | 0 | 2.7; 2.1; 3.1 | 0 |
| 50-60 | The burst | 0.7% | 12% | 4.1; 2.6; 1.1 | 400 |
| 70-80 | A zone is cut off | 59% | 99.8% | 3.4; 3.2; 1.2 | 22,000 |
| 110-120 | 20 s after its return | 4.4% | 64% | 3.9; 2.8; 1.0 | 67,000 |
| 150-160 | 60 s after | 0 | 13% | 4.3; 2.3; 1.3 | 1,700 |
| 210-220 | 120 s after, and 10 s after a slow host | 0 | 0.5% | | |

**The fleet recovers, but nine such hosts have no room for a fault at the peak.** The burst alone leaves one idle core. Without a zone, the peak needs 1.5 times the 4.7 to 6.7 cores, before the burst and before a third of the devices reconnect.
The kernel and the tunnel take 40% of that, and the JVMs' share is 39% network threads, 39% workers and 15% garbage collection. Generators had turns of up to 6.8 s during the cut, so its figures are no exact latencies.
After the 20 s outage 10% of the devices, and after the restart 16%, had not converged within the benchmark's limit. Between seconds 83 and 107 a host had up to 2.7 idle cores while its waiting work grew; I did not find what held its admission back.

**The last question** is what the final code does at half of the peak, at the peak, and at three times the peak.

### The final run

Commit 2f0f72d1; [capacity](../docs/capacity.md#a-region) has its results. Since commit 1fdf3eae, late acknowledgements give a round trip, a refused TCP dial keeps its connection, and hosts repeat an unanswered append instead of loading an engine.
Those were not timed one by one, and each run had other machines. At the zone's loss no commit stayed unfinished, against 4.5%, and a host loaded 32-53 engines a second, against up to 390. The long outage fell from 33 to 25 s.
The refill fell from 123 to 48 MB/s. The erased host used 5.3 to 5.8 cores in both runs, and was among the faster machines only in the first, which probably explains it.

| Operations that start in 10 s of | Join p50; p90; p99, s | Commit p50; p90; p99, s | A host's cores: user; kernel and tunnel; idle | Its streams served; dials refused; TCP connections accepted, per second |
| --- | --- | --- | --- | --- |
| No event | 0.24; 0.47; 1.2 | 0.12; 0.13; 0.18 | 0.8-1.7; 1.0-1.7; 4.5-6.0 | 670; 0; 75 |
| The zone's loss | 0.59; 1.2; 3.3 | 0.48; 2.8; 8.0 | 2.6-3.7; 1.9-2.4; 1.7-3.1 | 2,600-4,100; 600-3,900; 670-800 |
| The heal after 120 s | 0.67; 1.4; 2.6 | 6.7; 15; over 15 | 2.5-3.1; 2.4-2.9; 2.1-2.5 | 900-5,700; 7,800-13,500; 2,600-3,400 |
| The peak | 0.27; 0.54; 1.5 | 0.15; 0.20; 0.35 | 2.1-3.7; 1.7-2.6; 1.6-4.1 | 1,390; 0; 170-250 |

The hosts' columns cover the six hosts of the second and third zone. A commit's limit is one round trip, 0.1 s, and a small group's join needs two.

**What stands in the way is the host's CPU time per dial.** A lost zone sends about 120,000 connections to six hosts, which each serve 2,000 to 3,400 streams a second above their usual load: 6 to 10 s, which is the commits' tail.
After the long outage all 360,000 connections return, with two minutes of commits. The slower hosts then serve only about 1,200 streams a second, while they refuse 8,000 to 10,000 dials and accept 3,000 TCP connections a second, and the kernel takes
half of their time. Only a tenth of the devices need TCP; the others try it during the silence. Two cores stay idle meanwhile, and I did not find out whether admission or the tunnel's one process leaves them unused.
In the overload, the fleet served 410-440 of 450 joins and 8,000-22,000 of 22,500 commits a second, and almost no reconnect. [Commits are never refused](region-local-runs.md#overload), so their backlog outlasts it.

The generators reported 663 devices that did not connect in time when a phase needed more of them, so the benchmark counted this run as failed. The four runs of this entry's last sections took 314 core-hours.
