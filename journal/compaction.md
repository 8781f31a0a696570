# Compaction: verified checkpoints in a log that keeps its positions

## Problem

Every machine kept every commit: about 600 bytes each for a row of 150 bytes, deleted values included. A full group could never sync again. But the whole log
was also the last fallback for wrong tables, and 19 parts of the code assumed that an entry's payload stays. [The manual](../docs/compaction.md) has the rules.

## Options

Only the chosen ones were built.

| Question | Option | Verdict |
| --- | --- | --- |
| The log | Rewrite it, starting with a snapshot | It voids every peer's cursor and the hosts' digests, and is not atomic for a large group. |
| | Erase only a prefix | One late commit of a returning device would hold back all later ones. |
| | **Keep the positions, and erase each covered item** | An erased range acts as one snapshot item, so the sync protocol needs no new case. |
| The ids | Drop them | A returning device could not prove that its commits are covered, and would upload their deleted values again. |
| | **Pack them** | Under 34 bytes each. |
| The snapshot | Each device erases below its own | A wrong device would make its error permanent, and hosts need a shared one anyway. |
| | **One proposal, which every device compares with its tables** | |
| The certificate | A control record | Those are never erased, and every joiner downloads them. |
| | A message between sessions | Each machine would need its own storage, forwarding and repair for it. |
| | **An entry in the author's commits, which hosts can read** | It inherits the signature, the order, the repair and the checks of removed authors, and the next checkpoint erases it. |
| A full group | Accept deletes beyond the quota | A host cannot tell them from inserts, nor skip the refused commits before them. |
| | **Accept a checkpoint that fits, in place of the commits** | |
| RocksDB's files | Wait for its compactions | An idle host never has one. |
| | **Rewrite all files, at most 2% of the time** | One rewrite serves all groups. A host of terabytes needs a rewrite by key range instead. |

## Evidence

The first 2,200 seeds with `COMPACTION` found a loop of reviews on a host without a peer's clock, [a late heal](bugs/corrupt-shared-object-blocks-download.md),
[two commits that survived a purge](bugs/unlinked-commits-survive-purge.md), [an early certificate](bugs/builder-outwaits-verifier.md), and six failures for which commit 4aea8ef0 disabled checkpoints.
These are the causes of those and of the later ones. A seed takes another course on each commit.

| Seed | Cause | Outcome |
| --- | --- | --- |
| 43300891 | [A replaced snapshot item](bugs/replaced-item-erases-later-commit.md) | Fixed |
| 43301069 | [A wrong inferred ancestor](bugs/inferred-ancestor-joins-branches.md) | Fixed |
| 43300194, 30762 | A demoted writer's refused notices counted as unsent writes. | It discards them. |
| 44000569 | A host's engine asked a joiner for a checkpoint, and its head record did not. | Neither asks. |
| 44012049 | A passive peer named an entry in a corrupt packed block, so the device was never caught up. | Such an entry counts as possibly held. |
| 49 | Seven unusable checkpoints filled the pending list, so a device never erased and kept proposing. | Those are replaced first. |
| 43200820, 43300880 | Probably the tie between two snapshots that 10fc6128 fixed; neither failed again. | |
| 43300693, 50458, 50705 | The simulator: a damaged device reports its failure until the rebuild; a junior admin confirmed a device; the trace decoded a stream with every group. | Corrected |
| 50705 with that trace, 382186 | A synced clone joins again; in the first, its original had left. | A known issue |
| 44022665, 44022767 | A former host loaded its engine without end, to find the hosts for its attachments. | At most once a minute |
| 20197, 39320142 | Late heals that no longer reproduce | Not diagnosed |
| 44005333 | A heal of 10.8 s before any checkpoint. With UDP blocked, a device's next TCP dial reaches the host 7.7 s after the heal. | A late heal; not compaction |
| 44010812 | A heal of 12.3 s without checkpoints, at a round trip of 1.8 s. A host without the group takes a dial, a round trip for the proof, and two more before the first batch. | The same |
| 44000174, 44012090 | Heals of 10.1 to 13.1 s with delays of 660 to 1,800 ms | Not diagnosed |

**5,488 further seeds ran on successive versions, against a goal of 50,000. None lost a write or revived a row**, and 9 failed otherwise. About 500 of them had no `COMPACTION`; two batches
that were stopped, one for a fault of an unreleased change and one for the endless seeds, are not counted.

The fault test with `--retention-s 2` and 12 devices had no violation in three runs, with 1,667, 2,690 and 2,078 acknowledged writes.

| Planted fault | Failing seeds of 21 with `COMPACTION`, all by `ERASURE_LOSES_NOTHING` |
| --- | --- |
| `erasure-before-certificate` | 21 |
| `erasure-before-majority` | 10 |
| `unverified-checkpoint` | 3 |

`CompactedSizeTest` with 1,000,000 upserts of 20,000 rows, one host and two devices, on a busy machine. The first run preceded hashed keys and attachments, and had one writing thread; the second had 32.

| Files of | Before | After, first run; second | Goal |
| --- | --- | --- | --- |
| A device | 638 to 657 MB | 42.9; 41.3 MB | 52.2 MB: 3 times plain SQLite (4.06 MB), and 40 bytes per commit |
| The host | 555 to 559 MB | 34.8; 34.8 MB | 43.1 MB: twice the snapshot (1.54 MB), and 40 bytes per commit |
| The compaction took | | 65; 101 s | |

## Costs

One client updates skewed keys of 20,000 rows over HTTP, one write at a time. Three hosts, two devices and the client share four reserved cores of a busy machine, with at most 0.06 cores of steal.
The client used 0.2 cores. These are the last two of three alternating pairs of 14 s; in the first, the JIT compiler still ran (290 and 232 commits/s).

| Retention period | Commits/s | p50 / p99 / slowest, ms | CPU per commit of all hosts; of the author, ms |
| --- | --- | --- | --- |
| 30 days, so no checkpoint during the run | 777, 749 | 1.1 / 5 / 28 | 1.3; 1.0 |
| 4 s, so a checkpoint every 1 to 2 s | 524, 486 | 1.4 / 9 / 110 | 2.2; 1.9 |

A purge of a group of 1,000 rows cost the three hosts 90 to 123 ms together, with the rewrite of their files and the polls of its status (three rounds of 30 groups).
If each of a region's 6M groups had a checkpoint every 7.5 days, that would be about one core.

With 300,000 rows, of which 100,000 with text keys were deleted, a purge took 24 s, and the second writer's slowest write 0.5 s. A device that had missed the deletes blocked its writes for 4.4 s.

**The rewrite of a host's files** took 43 s for 4.2 GB in 40,000 groups, on four reserved cores and a shared disk, in one run. A probe made 200 synced batches and 50 scans of a group per second.

| | Cores | Written / read, MB/s | Batch, p50 / p99 / slowest, ms | Scan |
| --- | --- | --- | --- | --- |
| Before; after | 0.17; 0.13 | 2 / 7 | 0.9 / 3.8 / 8; 0.7 / 4.3 / 27 | 1.6 / 3.3 / 21; 1.6 / 6.5 / 16 |
| During | 0.72 | 152 / 147 | 0.7 / 4.0 / 28 | 1.4 / 4.4 / 528 |

At 2% of the time, that is 0.01 cores and 3 MB/s. From about 170 GB on, the daily rewrite takes more: 5% of the time at 400 GB, by extrapolation. The slowest scan probably deleted the
obsolete files, which RocksDB now leaves to a background thread; that was not measured again.

## Wrong guesses

- A repair from the signed commits needs no change. It found none after an erasure, so a device that had joined from a wrong snapshot stayed wrong, and would have objected to every checkpoint.
  It now gets a snapshot that a writer has replayed from its checkpoint.
- A purge may end the retention of dropped tables. [Only the most senior admin's may](bugs/void-drop-purged.md).
- A feature's bit index is free. Index 46 made each announcement 2 bytes longer, which failed two marginal tests of a slow link; over 20 seeds, their heal took a median of 28 s against 24 s.

## Open

- An update that is later than its row's concurrent deletion stays in the tombstone, with its key, [because erasing it loses a write](hashed-keys.md#why-a-purge-leaves-an-update-below-a-tombstone).
- A returning device applies the hashed keys of a snapshot one by one, at about 40 µs each. Batches would shorten that wait.
- A removed device counts its unsent notices as writes, so `forget(false)` can refuse. Only a demoted one discards them.
- A refilled host gets no packed ids, and copies a compacted group by a session instead of in bulk.
- A device's rewrite of its file blocks its writes.
- The simulator runs about one seed per second on five threads. Its profile is flat: 17% for the rewrites of the devices' files, and no other part above 10%.
