# What a region's mix costs a host

## Problem

On separate machines, the peak cost the hosts three times what the [single costs](fleet-costs.md) predict. Those are measured with one connected device per group. In the mix, half of each group is connected.

The load here is a fifteenth of a region on three hosts: 20,000 devices, 500 commits, 500 reconnects and 10 joins a second, the target's group sizes, and 25 ms of delay. A commit has 20 deliveries on average, and
a reconnect 1.6 groups and a backlog.

## Where the time goes

Async-profiler's samples of all three hosts, in thousandths of a core. Each column is one run on 8 cores of a machine that was busy for the second, where shared hyperthreads make all code about a fifth slower.
Steal was below 0.1 cores, and the generator took 1.3-2.2.

| | The mix, 891e8beb | Classrooms alone, 100 joins a second, cc821896 | What would remove it |
| --- | --- | --- | --- |
| Transport logic and AES-GCM | 771 | 701 | Fewer packets |
| Socket calls | 351 | 294 | The same |
| Sleeping and waking | 377 | 296 | A higher load |
| Head and engine | 426 | 646 | No method has 2% |
| RocksDB reads | 217 | 108 | A head in one record would save about 80 |
| RocksDB writes and fsync | 133 | 150 | |
| Ed25519 and X25519 | 123 | 92 | Nothing |
| Collector; compiler and the rest | 110; 82 | 62; 127 | |
| **Total** | **2,590** | **2,477** | |

The limit is about 0.15 cores of curve operations, plus 27,000 necessary packets a second at 5 µs: 0.3 cores. **The mix costs more than the single operations because of its packets**, 53,000 a second, and not because of the engine, which was 6%.
That was my wrong guess, and so was that appends cross: in a healthy fleet all devices of a group use one owner.

A delivery was six packets: the batch, the device's position 2 s later, the host's confirmation of that, and an acknowledgement of each.

A classroom's join is **still 23 ms**. About 13 are the transport, for the joiner's download and each member's batches, and 4 the engine's passes over all sessions. Serving it from the head would save about a fifth.

## What each change saves

Three such fleets ran at once on an idle machine, with 2 cores per host. A switch in the running hosts added the changes every 16 s, in the opposite order in the second fleet. Steal was 0.01 cores, and the generator took 1.2-1.7 of its 4.

| Includes the rows above | Cores of the three hosts | Packets a second, up; down |
| --- | --- | --- |
| Before | 2.63, 2.48, 2.60 | 18,000; 28,500 |
| The head confirms positions only on request, or 16 behind | 2.48, 2.44, 2.53 | 16,100; 26,900 |
| It saves a cursor at the session's end, or once a minute | 2.61, 2.53, 2.56 | 16,100; 26,900 |
| A group of 20 or more sessions gets at most 500 batches a second | 2.46, 2.49, 2.40 | 16,000; 26,900 |
| A log of 10 or more tips stays loaded for 10 s | 2.36, 2.51, 2.33 | 16,200; 26,900 |

Together that is 7%, and **no single step is outside the noise**, apart from the first one's packets. The batching does nothing for this mix. It stays because it bounds a group of 1,000 devices at 40 commits a second to 1,700 batches instead of 40,000.

A count by kind then showed what was left. Of the packets to devices, 40% are heartbeats, 24% deliveries, 18% acknowledgements, mostly of the devices' positions, and the rest handshakes and backlogs. So a device now omits those positions too, and
records by itself that the host has what it has sent. That took the packets to devices from 26,900 to 21,500 and those from them from 16,100 to 12,200, in one run on another machine, before which the transport's reconnect also became shorter.
Its CPU time was not measured by itself. A device of 42a1f311 still sends them.

At 2.4 cores, a region needs 36 of the 48 that it has without one zone, before the burst's 23 and whatever its network costs in the kernel. [On separate machines](region-runs.md), nine JVMs took 4.2-4.7 cores each at 94% of the peak, beside their kernels' share. **So the peak does not yet fit on six hosts.**

## The fsync interval

Batches were 10 ms apart whatever the load. The interval now grows from 0 at 15% of the cores to 10 ms at 40%. With 300 commits a second on three hosts, alternating four times, a commit took 5.9 ms beyond its round trip instead of 14.8,
with a p99 of 11-13 instead of 25-27. The hosts took 0.90-1.04 cores instead of 0.79-0.93, which is 0.4 ms per commit. So `bench-fleet costs`, whose hosts are that idle, now overstates a busy host's commit even more.

## The collector

Three fleets at once, one run each, and two intervals of 8 s:

| | Cores | Commit p99, ms | Pauses: median; longest |
| --- | --- | --- | --- |
| Java 17, G1 | 2.34-2.46 | 114-121 | 24; 80 |
| Java 25, G1 | 2.27-2.42 | 98-107 | 24; 65 |
| Java 25, generational ZGC | 2.19-2.34 | 85 | 0.2; 25 |

So I made ZGC the default on Java 23 and later, in commit 0e4a9b3c, and **took it back**. When all hosts restarted, their devices converged in 25 s at the median and 43 s at the p99, against 14 and 23 s on Java 17 with G1 at the same time.
An earlier run on a busy machine was as bad. No allocation stalled. I did not separate the collector from the release of Java, and the generator had turns of up to a second in both runs. A pause of 25 ms is a tenth of a join's budget, while a restart misses its goal.

## What stands in the way

1. Heartbeats are the largest kind of packet. Fewer would delay a device's notice of a lost host beyond 4 s.
2. A load of the head is one seek over all levels and a point read, 90 µs. One packed record would have to be rewritten by each commit, and be invalidated by an older release, for 3% here, so I did not build it. That was
   the wrong machine to decide on. With 134,000 groups per host, on separate machines, loads are still 14% of the samples (18% before the cache), and half of that is the seek. It is the next thing to build.
3. All else is flat: [the single costs](fleet-costs.md) stay at two to three times their goals.
