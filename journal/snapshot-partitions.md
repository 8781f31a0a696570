# Reusable snapshot chunks: cut by the time of insertion

## Problem

A new member must not receive overwritten values, so an invitation after any edit needs a new snapshot. In 42a1f311 that was
the whole group again: at 100,000 rows, 3 s of CPU and 6.6 MB of upload for 10 updates. Chunks had random nonces, were cut by
size across tables, and shared a vocabulary, so no chunk of one snapshot was a chunk of the next.

All figures use the rig's organizer dataset: UUID keys, 0.7 deleted rows per live row, three authors, and text of independent
Zipf-distributed words. "Recent" edits pick half of their rows among the newest 30, 90% among 270 and 99% among 3,000. That
distribution is a guess; no real organizer's log was available. "Uniform" edits pick any row.

## Which rows share a chunk

`prototypes/snapshot-partitions` cuts the same rows in four ways, with a vocabulary per chunk, and counts the chunks that
edits change, plus 72 bytes per chunk for the manifest and the header. It compiles against commit fb7c38d0. Sizes are exact, in KB,
for 100,000 live rows and one operation per commit. The format of 42a1f311 takes 6,649.

| Order | KiB of values per chunk | Snapshot | Recent: 10 updates; 150 edits | Uniform: the same |
| --- | --- | --- | --- | --- |
| Table, key | 24 | 8,312 | 137; 886 | 157; 1,267 |
| | 48 | 7,844 | 162; 1,481 | 201; 2,119 |
| | 192 | 7,119 | 470; 4,005 | 615; 5,191 |
| Table, time | 48 | 7,142 | 180; 759 | 177; 1,798 |
| Time, across tables | 48 | 10,774 | 67; 158 | 254; 2,215 |
| **Table, time, and the newest 400 rows apart** | 24 | 7,546 | 100; 184 | 146; 868 |
| | **48** | **7,154** | **62; 231** | **180; 1,419** |
| | 192 | 6,729 | 83; 558 | 537; 3,617 |

- **Key ranges lose on both counts.** UUIDs scatter recent rows over all chunks, and each chunk then has versions and times from the
  whole history, which cost 10% more than the 7 bits per key that sorting saves.
- **Time alone was a wrong guess.** I expected table-then-time to make recent edits cheap. But each of 40 tables has its own last chunk, so
  10 updates still changed 10 chunks. Time across tables fixes that, and grows the snapshot by half, because a segment then has eight rows.
- So the format lets a chunk hold any set of ranges, and the builder puts the short, recent ranges of all tables together. That choice can
  change without a new format.
- Tombstones are a sequence of their own. Their chunks are never touched by an edit of a neighbour, and can be three times as large.

The production encoder, at 38 KiB per chunk, with each change by itself (10,000 live rows and 7,000 deleted):

| Encoding | KB |
| --- | --- |
| 42a1f311: key order, one vocabulary | 671 |
| The prototype's choice at 48 KiB, with a vocabulary per chunk | 733 |
| At 38 KiB, with integers predicted from their version's timestamp or an earlier column | 658 |
| **With whole texts in one Zstandard frame instead of a vocabulary** | **649** |

The goal of 600 KB is missed. Of the 649, the keys' random bits are 263, text 165, version timestamps 99, foreign keys and member ids 69,
and the versions' ranks and indexes 22. A UUID dictionary per chunk instead of per column would save about 10 (an estimate).
The prediction needs an app whose `created_at` is the time of its commit. A benchmark on real processes loads two years in a minute, and gains less.

## How a builder finds what has changed

| Option | Verdict |
| --- | --- |
| An index of rows by time, and a dirty set, both written in each commit | One more B-tree per row, in every write and every join. The set describes only this device's last snapshot, so another writer's still needs digests of all rows. |
| A dirty set in memory | Empty when it matters most: a phone starts, and invites. |
| **Sum a digest of every row's metadata over the base's ranges** | Chosen. No write pays for it, and no state can be wrong after a replay, a merge or a restore. It also tells a returning member which chunks it needs. |

The survey costs about 0.4 µs per row, tombstones included, so a build is not proportional to the edits: 0.15 s at 100,000 live rows and
0.5 s at 500,000, against 3.1 and 21 s before (thread CPU time, warm, on a loaded machine). A cache of each table's sums in memory would remove
most of it for a second build in one process.

A row's checksum has 32 bits. At 10^8 comparisons a day, that would reuse a stale chunk every few weeks. So the digest adds the row's versions,
which every change alters, and the bytes of its increments, which can change under one version.

A concurrent write that loses changes no row, but adds a record of its loss, which its author needs. A second digest covers those records.

## Whose chunks a builder trusts

Building on the hosts' snapshot means listing chunks that this device has never seen. Taking them on their header's word would let one
faulty writer poison all later snapshots, and would leave the builder without a complete snapshot for its own joiners.

Encoding and encryption are deterministic instead, given the header. The builder encodes its own rows for each such chunk and compares the
hash. That costs CPU time for the chunks that others have changed since its last build, up to a whole build, but no bytes. The same step gives
catch-up by difference, and leaves the snapshot complete on the member, so the log's rules did not change. Another Zstandard version or a sealed
lost value makes the hash differ; the chunk is then uploaded or downloaded.

## What got worse

Rows no longer arrive in key order, so each insert goes to a random page of the key's index. Installing takes 1.1-1.3 s of CPU instead of
0.8-1.1 s at 100,000 rows, and 7.8-9.0 s instead of 6.5-7.4 s at 500,000. SQLite's inserts are 40% of that, commits 30% and decoding 16%. A warm
joiner still keeps up with 20 Mbit/s. Creating the app's indexes after the last chunk would remove more than this loss, but not overlap the download.

Much of that loss was lookups: without key order, each tombstone was searched among the live and the deleted rows, and each append was counted. A joiner now keeps a Bloom filter of the
keys that it has installed, and inserts a segment without any lookup if all of its keys are new. It also reuses the decoder's checksums, and packs keys by table lookup. Thread CPU time in ms for
the chunks of 20,000 rows, in alternating runs on a saturated machine:

| Chunks | New JVM with C1 only, 5 runs: median (range) | Warm, 3 runs |
| --- | --- | --- |
| In key order, as in 42a1f311 | 613 (563-792) | 268-275 |
| Reusable | 594 (523-622) | 261-298 |
| **Reusable, with these changes** | **488 (431-544)** | **239-265** |

On reserved cores, the last two took 452 and 366 ms (medians of 7). The changes were not timed one by one; in the profile of a new JVM, the lookups had 6%, the second checksum 4% and packing keys 3%.
What remained of that profile was flat: decoding 29%, SQLite's inserts with their binding 18%, commits 10% and the metadata 8%. From about 500,000 rows on the filter is too full to help.

A large snapshot that reuses chunks is no longer followed by a comparison of table digests, which reads every row on every device. The hourly one remains.

## When to build

A host asked for a snapshot once the commits after the last reached 1/16 of it. It now also asks once they reach the bytes that the last snapshot
added. Routine uploads thus about equal the commits while edits are recent, and stay as rare as before when they are uniform.

Of 26 weekly snapshots of 20,000 rows, each after 150 edits (about 67 KB of commits), the mean upload was 127 KB with recent edits, and at most 346 KB when
the boundary of the recent rows moved. With uniform edits it was 640 KB. The whole snapshot is 1,350 KB.
