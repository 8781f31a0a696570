# Loading a head record

## Problem

A host unloads a group a second after its last use, so most commits load its head record and branches on all three owners. That was 14% of a host's samples [on separate machines](region-runs.md), and 12.3% in the
region's mix on one machine: 6.7 for appends, 2.2 for the commits of devices, and 3.4 for reconnects. The one scan was 8.6 of those, the digest's point read 1.3, and parsing the rest. The scan seeks in the memtables and in every level.

## Options

| Option | Verdict |
| --- | --- |
| One packed record on disk, read by a point lookup | Not built. Each commit would rewrite it, a release that does not know it would leave it stale, and large groups would still need the scan. It is the only option that helps the reconnect of a cold group. |
| Keep groups loaded for a minute | Not built. The collector would copy some hundred objects per group, and its pauses already set the p99. Groups of ten or more tips [stay for 10 s](host-region-mix.md). |
| **A write-through cache of that key range in the storage engine** | Built. A group is one array, every write passes the cache, and no format changes. The load still compares the result with the digest in the database. |

## Result

Shares of the hosts' samples at half of the peak's load per core, after the warm-up. Each row is one run on a busy machine, so I compare shares and not times. The first had hosts of two cores, and the second of one.

| | Loading heads | Its scan | Updating the cache |
| --- | --- | --- | --- |
| 8b6c94e1 | 12.3% | 8.6% | |
| With the cache | 4.3-6.7% | 2.0-3.4% | 0.4-0.9% |

So it saves about 6% of a host. **That is an upper bound:** all of these 12,000 groups fit. The limit of 256 MiB holds about 100,000 groups, and a region's host has about 290,000 with a connected device, among 2 million.
There it helps the commits of busy groups, and hardly any reconnect. The remaining scans are those of first uses, and of groups above 16 KiB.

A refill and a restart also rebuilt each group's membership only to measure its size, which was 3.3% and 3.1% of their samples. That now reads the head record.
