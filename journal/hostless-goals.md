# Groups without hosts and classrooms: each goal and its measurement

The figures are from commit a7750730, on a 32-core virtual machine whose other cores were saturated. Real processes had 8 cores of their own, unless stated; steal was below 1% where it was sampled, and a classroom's emulator was late by at most 0.4 s in all.
Heals are at 900 ms, with 3% of loss over UDP and none otherwise. A range covers the stated seeds or heals, and a time is that of the last device. Bold figures miss their goal.

| Case | Goal | Measured | What stands in the way |
| --- | --- | --- | --- |
| 40 devices, isolated for 20 s | 8 s | Virtual, five seeds: 7.0, 7.5, 7.9, **8.1, 8.4**. Real (a5d58fae), two heals each: 7.3, **8.02**; halves 5.6-5.7 | 4.1 s until the first commits, three more hops, and a retransmission for the last tenth; see [the rings](neighbor-rings.md#second-pass). |
| The same for 300 s | 14.2 s | Virtual, two seeds: **16.3-16.8** | The busiest device sends 7.2-7.9 MB, which take 12 s; the median is 3.3 MB. [Moving its requests gained nothing](neighbor-rings.md#third-pass). |
| The same for 20 s over TCP | 10 s | Virtual, two seeds: 9.9-10.0. Real (a5d58fae), two heals each: 8.5-9.4; halves 6.4-7.2 | |
| The same over `wss` | 10 s | Real, 12 cores, two heals each: halves 6.9-7.5; isolated **10.3-11.1** | In [a traced heal](transport-tcp-heals.md#without-hosts) of 9.9 s, the relays are reached after 2.5-3.5 s, the first commits arrive after 3.5-5.5 s, and the rest is three hops in slow start. The slower heal used 7 cores, so CPU does not explain it. |
| 300 devices, isolated for 20 s | 10 s | Virtual, one seed: 9.4 | |
| The same with 270 offline | 10 s | Virtual, one seed: 6.0. Real, 12 cores, 260 offline: 8.4; halves 5.3 | |
| Bytes per heal | 8x | Virtual, five seeds: halves 5.8-7.5x; isolated 7.4, 7.4, 7.9, **8.4, 9.2x** | Six neighbors push each small backlog, so duplicates are 42-47% of the bytes, and useful ones 8-11%. An offer would save them, at 1.8 s per hop. |
| Bytes per commit | 7x | Virtual, five seeds: 6.8, 6.8, 7.0, **7.2, 7.2x** | The same: 46-47% are duplicates. |
| An idle device, half offline | 100 KB a minute | Virtual, five seeds: median 19-32 KB; greatest 57-**504** | A false suspicion of a neighbor starts a minute of padded dials. Without loss, seed 2's greatest is 19-48 KB, and without that rule 37-55 KB. The rule finds members within 10 s after a fault. |
| A member of 300 in 128 MB | Works | Real, 12 cores: at most 23 MB after a collection with 260 offline, through both partitions; 73 MB with all online (7a485dab) | The run with all 300 online did not converge in time after its first partition. Its load average was over 600, so it shows only the heap. |
| 300 devices with hosts, 40 commits/s, 100 ms | 1.1 s | Virtual, one seed: 0.9 | |
| `school`, UDP | p99 1.4x; 1.35 B | Virtual, 300 joins: 1.24x; 1.32 B. Real, 60: 1.29x; **1.36 B** | |
| `school`, TCP | The same | Virtual: 1.22x; 1.16 B. Real: **1.93x; 1.39 B** | The six slowest joiners have 716-847 ms. At 1% of loss their windows stay small, and [more connections overflow the queue](classroom-joins.md#what-failed). Virtual TCP has no loss. |
| `school-local`, UDP | p99 8 s | Virtual, 300 joins: 4.7. Real, 60: **10.4**, the median 4.1 | Five joins exceed 8 s, all with 595-867 ms. They received 1.7-2.0 B, probably from both the donor and their peers. See [short queues](classroom-joins.md#short-queues). |
| `school-local`, TCP | The same | Virtual: 7.5. Real: **20.1**, the median 5.5 | The two slowest have 740 and 867 ms, and the third takes 13.2 s. Before short queues, the slowest took 17.5 s and the median 7.6 s; each is one run. |
| One relayed phone, UDP; TCP | p99 15 s | Virtual, 300 joins: 8.4; 7.1. Real, 100 in 20 s: 4.8; 6.3 | |

The real classrooms are scaled to 60 joins and 30 Mbit/s, where the link's floor is 19.5 s and p99 is the slowest join. Each is one run. Three hundred real joiners need more cores than this machine has.
