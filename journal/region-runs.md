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
