# What each step saved a host, and what is left

## Steps

CPU time of three hosts together, per operation. They shared six cores, and the generator had two others, of which it used 0.5 to 1.2. CPU steal was
at most 0.1 cores, but other work kept the machine's remaining cores busy. Each line includes those above it, and is one run; the last line's two runs differ by up to 19%.

```sh
bin/dundb rig bench fleet --build CHECKOUT --groups 8000 --group-size 4 --groups-per-device 1 --joined-percent 20 --host-cpus 24-29 \
  --jvm-option=-Xmx2g --jvm-option=-Xms2g --phase seconds=25,joins=150,reconnects=800,commits=1000,online=300 \
  --phase seconds=12,commits=2000,online=300 --phase seconds=12,reconnects=2000 --phase seconds=14,joins=400
```

| Microseconds | Commit | Reconnect | Join and first write |
| --- | --- | --- | --- |
| 42a1f311 | 1,959 | 1,776 | 10,542 |
| [Group commit](host-threads.md), with the cached placement and the transport's own loops (623151bf) | 1,514 | 1,486 | 8,884 |
| [Replication stream](host-replication-stream.md) (89faad91) | 1,340 | 1,408 | 7,698 |
| [Head record](host-head-record.md) (c4293908), under the profiler and with the former 14-packet reconnect | 1,297 | 1,336 | 8,774 |
| The changes below, and the transport's cheaper handshake (about 39e2e688) | 1,134; 1,060 | 1,097; 919 | 6,320; 6,032 |
| Goal | 500 | 400 | 2,000 |
| Floor: curve operations at 34 and 30 µs, without fsyncs or packets | 100 | 150 | 450 |

**All three goals are missed**, by a factor of two to three. The head record's line is not comparable with its neighbours, so its gain by itself was not measured. This load also hides most of it: the same 300 devices
write all the time, whereas at the target nearly every commit meets an idle group.

| Change | Gain by itself, from profiles |
| --- | --- |
| Ed25519 by AWS-LC. Alone it takes 34 µs, against 75-78 through Conscrypt and 83-105 in Bouncy Castle, on busy cores. | 280 to 167 µs per commit, and 875 to 640 per join, in a run that was otherwise 20% slower |
| The other two owners store an admission by their head record | They spent 1,500 µs per join on appends by the engine, a third of it on signatures, which stay |
| A load takes two scans instead of eleven reads; prefix filters | Reads were 1,000 µs per join. Not timed apart from the previous change. |
| Huge pages for `malloc`, by `GLIBC_TUNABLES` | None seen; not adopted |
| Huge pages for the heap | Not measured. The benchmark always had them, and `bin/dundb host` now has too. |

AWS-LC omits the cofactor and accepts keys of small order, and Bouncy Castle does neither. A host that accepted more than a device would store an entry that stops the group. So a refusal is checked again by Bouncy Castle, and so is
the key, which costs 9 µs per signature.

## Where a join's time goes

Commit c4293908, before those changes, at 400 joins a second; the samples add up to 8,058 µs. The join's median was 11 ms and its p99 54 ms over loopback, against a limit of about 1 ms: one handshake, two
signature operations and one fsync. The hosts' cores were 57% busy.

| Part | µs | What would remove it |
| --- | --- | --- |
| Sync logic: engine passes, messages, the head record | 1,842 | Serving the join from the head record |
| Transport; sockets, for 25 packets up and 45 down | 1,059; 666 | Fewer acknowledgements and repair symbols |
| RocksDB reads; building the group's state from them | 1,009; 394 | Mostly removed since |
| Ed25519; X25519 | 875; 156 | See below |
| Sleeping and waking | 817 | A higher load |
| RocksDB writes; fsync | 392; 336 | A higher load, or longer batches |
| Collector; compiler; the rest | 340; 128; 44 | |

The profile stays flat: no method of the sync logic has 2% by itself.

**Fewer signatures** were not tried. A join has eight verifications and one signature, now about 7% of it, and each of them is a check that a host makes today.

## What stands in the way

1. Fixed costs. A batch, a poll and a packet each cost the same at any load, and at these rates a batch holds two or three operations. A host that got 3,000 reconnects a second by itself spent 0.58 ms on each.
2. The first host still runs the engine for a join. `Donor` needs the membership, so serving it from the head needs the admission rules and the key shares in the record.
3. In a short run a host's compiler is still at work, the more so with nine hosts, and most of all for the join, which is the rarest operation.

Above its capacity a host collapses, which needs the admission controller. One suspect is in `WorkerPool`: under a backlog it wakes four workers per core, which take the cores from the network loops, so packets
are dropped. A limit of one per core beside the blocked ones was written, but the only run to compare it had a saturated generator, so it was not kept.
