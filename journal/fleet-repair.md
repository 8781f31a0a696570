# Repair and rebalancing without a master

**Problem.** A host synced a group only while a device used it. Most groups are dormant, so an erased host
stayed empty, and a second lost disk would have left one copy.

## Finding differences

Only the chosen design was built. The figures for the others are arithmetic for 30 hosts with 100,000 groups each.

| Option | Cost per host and round | Verdict |
| --- | --- | --- |
| Open a session for every group | 100,000 loads and 200,000 sessions | No |
| Each host pulls summaries from each peer | The index is scanned 29 times: 87 million rendezvous hashes | No |
| A Merkle tree per pair of hosts | Few bytes, but every commit updates two trees, and a new list rebuilds all | Not worth 10 MB |
| Each host pushes summaries from one scan | 3 million hashes, about 10 MB | Chosen |

The digest is the value of the group's index key and is written in the commit's own batch, so it needs no
fsync and no loaded group. The *receiver* queues the differences and asks for each group. That lets the erased
host report its own backlog and set the pace while it serves joins.

A group that differs moves through an ordinary sync session with the one host that announced it.

Two hosts can hold the same entries with different tips, if one has some of them only inside a snapshot. Such a
group is synced again, with nothing to send, every five minutes. For that reason a repair ends on the peer's
*confirmation*, never on equal digests.

## Refill speed

The target is half of the disk's or the network's rate. Rates count the bytes of entries, from the moment the
erased host's new JVM is ready. Machine A has 8 slow virtual cores for all three hosts, and a shared disk on
which `dd` wrote 181-244 MB/s. Machine B gives each host its own cores, and `dd` wrote 1.8-2.4 GB/s.

| Design, for groups of 35 KiB | Machine A, MB/s | Machine B, MB/s |
| --- | --- | --- |
| Sessions between all three hosts (9696c71), 1,500 groups, JVM start included | | 7 |
| One session with one source (70780ab), 10,000-15,000 groups | 34 | 22-39 (five runs) |
| The same with 128 groups at a time, two fsyncs instead of three, and four memtables | 35-40 (three runs) | |
| **Validated batches** (d7c17ee), 12,000-20,000 groups | 115, 131 | 105-115 (three runs) |
| The same, 100,000 groups | | 210 |
| The same, 1,500 groups with 500 one-row commits each | 40, 44 | |

The guess that sessions were limited by round trips was wrong: doubling their number gained nothing. A wall-clock
profile on A had nearly all busy workers waiting for RocksDB's write group, and the disk wrote 120-150 MB/s for
40 MB/s of entries. Each byte went to the write-ahead log and a blob file, and blob garbage collection rewrites
it again. With a write-ahead log, half of a disk's rate is out of reach.

A batch holds up to 256 whole groups. The receiver replays each through the production validator into memory,
writes the records without the write-ahead log, and flushes the memtable. The groups cannot load before that
flush ends, because a later logged write must not outlive its base. Blob garbage collection pauses meanwhile.
A source spends a third of a core, and loads no group.

Not built:

- **Copying RocksDB ranges or files.** It is the only design that could reach half of B's disk. It would store
  what another host says without checking a signature, so one faulty host could spoil a second copy.
- **Ingesting SST files.** Batches from several sources and live writes overlap in key range, so the files would
  land in level 0 and be compacted again.

**Roofline.** A group needs four signature checks after caching (0.30 ms) and about 0.05 ms for SHA-256 and
AES-GCM. Eight cores therefore validate at most 23,000 groups, or 830 MB, a second: less than half of B's disk.
The refill reaches a quarter of that. The receiver's profile on A has 33-44% in signatures, 7-18% in the compiler,
7-16% in flushes and compactions, and 4-8% in the collector. With one-row commits, signatures fall to 2%, and
half goes to parsing, hashing and encoding the two records of each entry: 45 µs per entry in all, in a new JVM.

**Yielding.** Repair used to drop to two groups whenever a device had joined within a second, which at 14 joins a
second is always. It now reacts to harm: an answer slower than 20 ms on either host halves the batches. Under 60
joins, 400 reconnects and 1,000 commits a second, the refill first fell to 25-41 MB/s.

## A pipeline, and a real network

Commit bc791e3 made four changes, which were not timed separately:

- A validation thread no longer waits for its flush. Batches of 2 MB share one flush per 200 ms or 32 MB.
- A request that waits for the copy of its own group no longer counts as load, so a refill cannot throttle itself.
- The window halves once per round of batches, as in TCP. Before, one collector pause halved it once per batch.
- Under load, a slot stays unused for 25 ms after each transfer.

On machine B, 40,000 groups then refilled at 229 MB/s, and at 99 MB/s under the load above, with other groups' p99
at +0% for joins and +14% for commits (one run).

On separate 8-core machines, two TCP streams delivered 383 MB/s to the erased host. `dd` wrote 2.5 GB/s with direct
I/O, but 221 MB/s through the page cache, because those machines supply untouched memory slowly.

| 100,000 groups, separate machines | Received once warm, MB/s | Written, MB/s | Whole refill, MB/s |
| --- | --- | --- | --- |
| The pipeline, two partial runs | 210-233 | 280-362 | |
| **Direct I/O for flushes, and compaction after 24 files instead of 4** | 180-255 | 187-299 | 177, 180, 181 |
| The same on another pair of machines | | | 177, 182 |
| There, with the thread pools of 9 cores | | | 160-186 (four runs) |

The guess that the page cache or compaction limited the rate was wrong. The change stays, because the disk writes
a quarter less meanwhile. The receiver's CPU is the limit: 7 of its 8 cores are busy, over 40% of the samples are Ed25519
arithmetic, and the first five seconds of the new JVM run at half speed. The result is 47% of the network.

The next step would trust two hosts instead of the signatures. If both other owners announce the digest that a copy
has, then its entries, signatures included, are those that each of them verified. That saves two of the four checks
here, and more in a group with many authors. It is not built.

Under load the refill ran at 52-70 MB/s. Other groups' commits had spikes of 50-200 ms about every two seconds,
often on both generators at once. That suggests collector pauses on the sources, but no log of them was kept.

## Adding and draining under load

Groups with connected devices used to follow a new list at the same moment. Draining one of four one-core hosts raised
the join's p99 to 3.5-10 s. Starting with one batch, and keeping a core free of batches, gave 3.4-6.8 s. They now
follow it at 320 groups a second, or 40 under load.

With four 8-core hosts on separate machines, 8,000 groups and the load above, the join's p99 went from 227 ms to
244 ms during an add and to 1,059 ms during the drain that followed (one run). Nearly all joins above 0.6 s fell in
the drain's first 4 s. The repair queue had kept the limits that it reached during the add, so each repair now starts
from the smallest ones. That change is not measured.

## Dropping a group

Equal digests cannot permit the erasure either: under writes the new owners are always ahead. The former host
erases after all three owners have confirmed its log, and only if no device had a stream meanwhile.

The existing one-shot host sync could not do this. It ended when the *dialer* had caught up, which against an
empty host is at once, and it did not wait for the snapshot. `HostSync` waits for both.

In seed 903530, only the former host had a commit whose author was removed meanwhile. So [a former host
vouches](bugs/former-host-cannot-vouch.md) for such commits.

An erasure also loses the host's votes on limited invitations, so it counts as a restart of that group.

## Old addresses

A former host answers a join with the present owners. An old device uploads its log there, receives the new
list as a control record and moves on, and the host hands the group over again. That needs no table of moved
groups, but it needs one of the three old addresses to answer. Dialing the rest of the founding record's list
would lift that limit for members, though not for invitations; it is not built.

A group that an admin moved to another fleet keeps three owners in the old one, because only its records tell an
offline member where it went.
