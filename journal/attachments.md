# Attachments

## The problem

Photos as BLOBs are rows, so they are inside the gate and share the log's order. At 9 / 3 Mbit/s, 40 photos of 2 MB delayed a joiner's first write by 82 s,
a chat message waited 40 s behind five of them, and each took twice its size on disk, once in the log and once in its table.

## Decisions

The options that lost were compared on paper, unless a figure is given.

### Format

| Option | Verdict |
| --- | --- |
| STREAM over the platform's AES-GCM, 64 KiB segments, a random key per attachment | Chosen. A segment's offset follows from its index, so a range needs no index. It takes 40 lines. |
| Tink's `AesGcmHkdfStreaming` | The same construction, but another large dependency for every app, and its channels hide the segments that hosts must verify and forward. |
| A key derived from the content | It would deduplicate, but lets a host confirm a guessed file, and makes erasure depend on other groups. |
| The id hashes a flat list of the segments' hashes | Chosen. A host verifies each segment as it arrives, and a member that knows the key cannot forge one. The list is 1 KB for a photo and 1 MiB for 2 GiB. |
| A Merkle tree | It saves that 1 MiB before the first byte of the largest video, for a proof with each segment. |

A reference has 42 bytes, because a join carries all of them and they do not compress: size 4, hash 20, secret 16, checksum 2. With 160 bits, only an author can make two
of its own files collide, in 2^80 steps. The checksum covers the group id, so a reference that was copied from another group fails at its INSERT, and not in every later read.

### Storage

Each attachment is one file, and each fact about it is an **empty file** whose name has the fact. One listing loads a group; nothing can be half written; and the facts survive
the rebuild of a damaged SQLite file. An index file per group would be rewritten at each upload, and rows in SQLite or RocksDB would put attachments on the group's executor.
The cost is two to three inodes per attachment.

A partial file is sparse and has no bitmap: a segment is present if it matches its hash. So it needs no fsync to be resumable, and a damaged file is simply a partial one.

### Transfer

Attachments have streams and executors of their own, and never touch `SyncMessage`. So a group without one runs no new code, and a host's head record answers the one question that they ask of the log: who is a member.

There is one protocol for a device's upload, a host's forwarding, refill, repair and drain, and the copy between members: offer an entry, and send the segments that the receipt names.
The device sends each byte to one host, which confirms once a majority has it. A host forwards only complete files. Pipelining would shorten `replicated` by the transfer between two hosts, which is a thousand times faster than a phone's uplink.

### What may be erased

A checkpoint's proposal lists the attachments that its rows refer to. That alone would erase the photo of every commit that the checkpoint does not cover.

| Option for later commits | Verdict |
| --- | --- |
| Keep what was uploaded or touched after a time | A purge must erase a photo from a second ago, and keep another member's from a second ago. No margin does both. |
| Name the attachments in the log, in a new kind of entry | Exact, but each photo would load the engine on three hosts, and joiners would download those entries. |
| A **claim**: the author tells the holders that its commit with sequence N wrote the reference | Chosen. An attachment is garbage if the checkpoint covers all its claims and does not list it. |

`replicated` waits for the claim, also when a commit only copies a reference, so an offline edit that revives a deleted photo protects it by the same step that confirms the edit.
The rule has no clock and stays true, so a host applies it again to whatever a restored disk or a late device offers.

The gap: a commit whose claim never arrives, because its author is destroyed in between, is protected only once a later proposal lists it. That commit was never `replicated`.
The opposite, a claim whose commit never arrives, keeps its attachment until that author's next commit is covered.

### Without hosts

No device can know that it is not the last holder, so nothing complete is evicted there. A device that leaves or forgets the group first has every attachment confirmed by another writer, and
confirms none itself meanwhile, so two that leave at once cannot rely on each other.

### In a bucket

Each upload is an object with a random **generation** in its key. With one key per attachment, a deletion that a majority had agreed on could remove the upload of a
late offline edit. Hosts keep only markers, which they repair like files. While the bucket fails, the directories take its place, so an outage stops no upload.

## Measurements

One machine of 32 cores, on which other work kept the load at 25 to 95. Each benchmark had 4 or 8 cores of its own, and ran from class directories. CPU steal was not recorded.

`rig bench photos --link mobile` has 9 / 3 Mbit/s and three hosts. One group has 300 photos of 1-3 MB, the other the same rows with NULL; joiners alternate.

| Run | Joins of each | p50 with / without, s | p99 with / without, s | Emulator late |
| --- | --- | --- | --- | --- |
| 1 | 50 | 0.283 / 0.205 | 0.440 / 0.303 | 1.1 s |
| 2 | 40 | 0.217 / 0.203 | 0.310 / 0.327 | 1.0 s |
| 3 | 100 | 0.313 / 0.289 | 0.360 / 0.335 | 1.3 s |
| 4 | 100 | 0.314 / 0.234 | 0.424 / 0.362 | 4.3 s |
| 5 to 9, pooled | 5 times 20 | 0.227 / 0.210 | 0.287 / 0.254 | 3.0 to 3.4 s each |

The goal is a p99 within 10%. Each joiner stays a member, so a join grows to 93 KB during a long run. Run 4 listed each join, and shows a step:

| Bytes of the join | Joins with / without photos | p50, s | p90, s |
| --- | --- | --- | --- |
| Up to 52 KB | 14 / 51 | 0.227 / 0.210 | 0.257 / 0.225 |
| More | 86 / 49 | 0.317 / 0.326 | 0.356 / 0.348 |

The first flight to an unvalidated address ends at [48 KB](../docs/format-transport.md) and its headers, and more bytes cost a round trip of 100 ms. The group with photos crosses that size earlier, which is the +45% of run 1.
Runs 5 to 9 have at most 25 members, and stay below it. There the references add 16.3 KB, or 14.5 ms at 9 Mbit/s, to a join that takes 17.5 ms longer: **8% at p50, 6% at p90, and 13% at p99**, which is the second slowest of 100.
So the link explains the difference, and the goal is missed by 8 ms at p99, and by a round trip for a group within 16 KB below the step. A column type for references would save 4 KB, since they travel as text; their 42 bytes cannot shrink.
Runs 4 to 9 had four reserved cores of a machine with a load above 70, and 0.02% of steal.

| Run 1 | Goal | Result |
| --- | --- | --- |
| First photo, 8 reads | Within 2 RTT, 1.5 times its transfer, and 0.2 s | 72% of that at p50, at most 78% |
| A row during an upload or a download, 40 each | At most 0.3 s later | p50 0.156 and 0.152 s, against 0.141 s on an idle link; at most 0.38 and 0.41 s, against 0.32 s |
| Bytes sent for 12 MB, with headers and those rows | Each byte once | 1.09 times; 1.08 with a kill halfway |
| Rate beside those rows | | 2.1 Mbit/s up, 3.8 Mbit/s down |

`rig bench large-file`, over loopback with one host:

| | 2 GiB, heaps of 128 MB | 1 GB, heaps of 2 GB |
| --- | --- | --- |
| Add; local read over HTTP, MB/s | 260; 217 | 200; 220 |
| From the add until `replicated`, MB/s | 70 | 62 |
| Disk on the author and on the host | 1.001 times | 1.001 times |
| Download, MB per CPU second of the host; the goal is 200 | 118, 141, 146 | 131, then 151 to 157 |

### Where a serving host's time goes

6,503 samples of async-profiler during downloads, with a heap of 128 MB:

| Part | Share |
| --- | --- |
| `sendmsg`; 13 points are the receiver's half of the loopback | 18% |
| Protobuf: each byte is copied into a message, a frame and a packet | 17% |
| Loss recovery, pacing, acknowledgements and the rest | 17% |
| Garbage collection and compilation | 14% |
| AES-GCM of the session, one native call per 1,200 bytes | 13% |
| Waking threads | 10% |
| SHA-256 of each segment before it is sent | 7% |
| Reading the file | 3% |

I expected the hash to matter. Dropping it would gain 7%, and a host would no longer find its own damage when a file is read. The rest is the transport's cost per packet.

Two later runs of 1 GB, on four reserved cores of a machine with a load above 50, gave 88 to 115 MB per CPU second with a heap of 128 MB, and 110 to 143 with 1 GB and the profiler. Of the second's 6,922 samples:

| Part | Share | Per packet of 1,215 bytes, at 130 MB/s |
| --- | --- | --- |
| The transport's thread | 77% | 7.0 µs |
| of which `sendmsg` | 18% | 1.6 µs |
| of which AES-GCM | 15% | 1.4 µs |
| of which protobuf frames and packets | 22% | 2.0 µs |
| The attachment's thread: reading, SHA-256 and one copy | 18% | 1.7 µs |
| The goal of 200 MB/s allows | 65% | 5.9 µs |

So a free attachment layer would reach 160 MB/s. The goal needs packets that are written into their buffer without protobuf messages, and fewer native calls per packet. Both change every session's data path, and were not built.

## What the tests found

The claims were the weak part. They were [evicted](bugs/attachment-claim-evicted.md), and [ambiguous after a fork](bugs/attachment-of-a-forked-commit.md): the statement above that the rule
"stays true" holds only for an unforked chain. A commit's hash would identify it, but a checkpoint's coverage cannot be looked up by hash. I had also assumed that a device notices
[the loss of all hosts](bugs/attachment-lost-with-all-hosts.md) by its log, and that [every erasure](bugs/attachment-erased-for-the-quota.md) follows a retention period. The simulator found the first of these, and
[five leftovers of a purge](bugs/attachment-survives-purge.md). It missed the fork and the loss of all hosts, because it never loses a majority, and rarely restores a device after a purge.

A fault test of eight rounds, with 12 devices and a retention period of 60 s, added 516 attachments and verified 2,203 reads without a violation. It had 4 restored hosts, 4 lost or restored devices, and 3 removals.

Three hosts, two nodes and SeaweedFS ran as processes through three outages of the bucket, each with five new photos. All 20 photos were read back intact.

| Outage | Until `replicated` | From the bucket's return until the directories are empty | Objects for the five |
| --- | --- | --- | --- |
| Paused for 35 s | 17 s | 2.7 s | 5 |
| Killed for 38 s | 1.3 s | 0.9 s | 11 |
| Killed for 47 s, and a host too | 0.7 s | 14.9 s | 12 |

A purge during a fourth outage was not reported until 5.9 s after it, when all 33 objects were gone. The surplus objects are a known issue: all owners retry at about the same time.

A later review and fault test found that attachments were lost [in a move to another fleet](bugs/attachment-lost-in-a-fleet-move.md), and without hosts [with a holder's disk](bugs/attachment-holder-lost-its-disk.md)
or [its role](bugs/former-writer-erases-last-attachment.md). Each time, a device had forgotten an obligation together with a file or a role.

Three batches of 308, 412 and 274 seeds with `ATTACHMENTS` ran on successive versions of those fixes. Three failed the new check for two copies, which did not yet allow a silently lost holder its 30 days; three had a late heal
(61000399, 62001396, 64000673), and one a host's head record (64000435). A further batch, which was stopped, found [a lost attachment](bugs/copied-reference-relies-on-only-copy.md) and a missed verification; the batch of 274 followed their fixes.

## Known costs

- An audit lists each group's directory, so it does not suit a host with millions of groups that have attachments. One digest per placement bucket, as for the logs, would.
- A crashed import leaves its attachments' directory.
- An object whose only host lost its disk before any other machine learned its id stays until the group is deleted.
