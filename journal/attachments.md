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

The goal is a p99 within 10%. Runs 2 and 3 meet it, and run 1 does not. The references add 11 to 12 KB, which is 11 ms at that rate. Each joiner also enlarges its group, so a join
grows from 35 to 97 KB during a run. My guess for run 1, untested, is that its joins were at a size where those bytes cost a round trip.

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

## What the tests found

The claims were the weak part. They were [evicted](bugs/attachment-claim-evicted.md), and [ambiguous after a fork](bugs/attachment-of-a-forked-commit.md): the statement above that the rule
"stays true" holds only for an unforked chain. A commit's hash would identify it, but a checkpoint's coverage cannot be looked up by hash. I had also assumed that a device notices
[the loss of all hosts](bugs/attachment-lost-with-all-hosts.md) by its log, and that [every erasure](bugs/attachment-erased-for-the-quota.md) follows a retention period. The simulator found the first of these, and
[five leftovers of a purge](bugs/attachment-survives-purge.md). It missed the fork and the loss of all hosts, because it never loses a majority, and rarely restores a device after a purge.

A fault test of eight rounds, with 12 devices and a retention period of 60 s, added 516 attachments and verified 2,203 reads without a violation. It had 4 restored hosts, 4 lost or restored devices, and 3 removals.

## Known costs

- An audit lists each group's directory, so it does not suit a host with millions of groups that have attachments. One digest per placement bucket, as for the logs, would.
- A crashed import leaves its attachments' directory.
- An object whose only host lost its disk before any other machine learned its id stays until the group is deleted.
