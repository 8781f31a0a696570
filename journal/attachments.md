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
| Tink's `AesGcmHkdfStreaming` | The same construction, but 2.5 MB more for every app, and its channels hide the segments that hosts must verify and forward. |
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
