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
