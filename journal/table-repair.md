# Detecting and repairing damaged tables

## Problem

Only log records had checksums. One flipped bit in a row went into the next snapshot, and every joiner read "90" for
"10". A zeroed table page made the replica reload every second. `TABLES_DIVERGED` was reported and never repaired. A
file-by-file backup across a checkpoint silently restored old values. A start deleted a group that lacked its `.db` or
`-wal` file.

## Detection

Only the last option was built; the others fail by reasoning.

| Option | Result |
| --- | --- |
| SQLite's checksum VFS | It would also protect queries, but needs a native extension on every platform. An outdated page has a valid checksum. |
| `PRAGMA integrity_check` | Checks the structure, and no unindexed value. |
| A digest per table, updated at each commit | Protects snapshots only: `SET n = n + 1` would sign a damaged value and send it. |
| A checksum per row | Misses a lost row, and an outdated row with its outdated metadata. |
| **A checksum per row, and their sum per commit** | Chosen. It takes 5 bytes per row, and the sum shares the page of the commit's log record. |

The checksum covers the logical state, so hiding a row or migrating its table keeps it, and it also covers the
dictionary of authors. For a local change, the triggers pass the row's former values, of which only hashes are kept.
The schema and the group name have sums of their own, which each open verifies.

Thread CPU time in microseconds, for 10,000 rows of six columns on tmpfs, in the tables module alone: no signature and
no fsync. Each figure is the best of nine rounds in one JVM, on a machine whose load was about four times its cores.

| Per row | Before, three JVMs | After |
| --- | --- | --- |
| Commit of one INSERT | 44.6, 50.2, 51.4 | 46.6, 49.1, 52.6 |
| Commit of one UPDATE | 41.0, 42.3, 44.5 | 46.7, 47.0, 47.1 |
| Building a snapshot | 27.4, 28.3, 31.3 | 27.2, 27.6, 29.9 |
| Installing it, as a joiner does | 5.1, 6.3, 7.7 | 6.2, 6.2, 7.6 |

Only the UPDATE's 5 microseconds exceed the noise. A first series, with four rounds and with CRC-32 over read-only
buffers instead of arrays, gave 7.1-7.6 against 7.5-11.0 for the installation.

## Rebuild

| Option | Result |
| --- | --- |
| Drop the tables and replay the log, as after a void deletion | DROP TABLE reads the damaged pages in order to free them. Not built. |
| Erase the group and join again | Needs a peer, and loses unsent writes. Not built. |
| Build a new file and rename it | Every cursor must close first, and a crash can pair the new file with the old WAL. Not built. |
| **Build a new file, and copy its pages over the old ones with SQLite's backup API** | Chosen. It is one transaction, and reads no damaged page. |

A start that rebuilds 100,000 rows from 1,000 commits (30 MB) takes 1.1-1.9 s of CPU, and took 1.8-3.8 s on that machine.

The same rebuild follows a failed checksum, `SQLITE_CORRUPT`, a missing table or column, a digest that differs from a
peer's, a restore with a WAL, and format version 2. An in-place migration would have given valid checksums to
earlier damage. A marker file, outside the database, carries the need across a restart. After a divergence both
devices rebuild, once until a comparison agrees, and a writer discards the snapshot that it built before.

**If log records are missing too**, the log is derived again up to its first gap, and later items are
[detached](corrupt-records.md). The old rows that pass their checksums are merged in, because they may be the last copy
of unsent writes, and a placeholder entry makes a snapshot carry them. The damaged file is kept.

## A signed snapshot with wrong rows

Version 0.1.0 could build one from a damaged disk. A rebuild replays it like any other log item, so its joiners stayed wrong.
Only the last option was built.

| Option | Assessment |
| --- | --- |
| Install a snapshot of the other device | Either device can be the wrong one, and a merge cannot remove a row or change a value of equal version. |
| Erase the log, and sync again | The peer can send the same snapshot, and `replicated` does not prove that it still has the entries. A write in between precedes its own dependencies in the log. |
| Follow the parent hashes with requests for single entries | One round trip per commit. |
| **Download the commits beside the log, and then exchange them for the snapshot** | Chosen. Nothing changes until the last one is stored. The exchange is the [rewrite](late-entries.md#a-reader-that-holds-a-refused-commit) that a reader uses. |

The correct device downloads too, once, since its log then has no snapshot. The test with a host found a sibling: the reply with
the other digests stopped at the host, so a wrong author of the next snapshot never learned of the difference.

## A device that must not read the commits

That download at first also gave both devices the values that were [deleted before their invitation](deleted-values.md).
Only the last option was built.

| Option | Assessment |
| --- | --- |
| Download only the commits after the invitation | They need a correct snapshot of the earlier ones. |
| Take the next ordinary snapshot | Its author may have joined from the wrong one. |
| A writer builds a snapshot whenever it sees a mismatch | The writer that may read the commits sees none if the correct device announces, or if it is offline. |
| **Request a snapshot from a writer that first replays the commits** | Chosen. That writer also signs which requested tips it holds, which the requester cannot prove for an older snapshot. |

The new snapshot takes the old ones' slots, as an own snapshot does, so the log keeps its entries and unsent writes. It passes
through the hosts, which then stop serving the wrong one. A request has no cancellation, because one could follow its
request around three hosts forever; it ends with its session.

## What failed

| Attempt | Failure | Fix |
| --- | --- | --- |
| Verify a restored file at its open, and rebuild only if needed | The open's checkpoint had already overwritten the only copy of the founding record. | Always rebuild, before the first writer opens, and read the database both with and without its WAL. |
| Only `SQLITE_CORRUPT` means damage | An overflow page beyond the end of the file is a short read. | It counts too. |
| Append the placeholder before the replay | The replay marked it as unapplied, so the device truncated its log and never sent its rows. | Append it afterward. |
| Verify the schema after the vocabulary's scan | Simulator seed 188: that scan failed first, without a report of damage. | Verify it first. |
| Drop the temporary triggers after the replacement | Seed 400397: SQLite lists a trigger whose table is gone, but cannot drop it. | A change of `temp_store` discards the whole temporary schema. |
| Reload one second after a failure | Seed 516678: a flush that was already queued reloaded the damaged file before its rebuild. | The failure drops that flush. |

## Lost files and a full disk

Before its first checkpoint, a group is entirely in its WAL, which SQLite deletes if the database file is empty.
So an empty database is put in its place, and a read-only connection checks the pair. Only a marker file now shows an
interrupted creation or deletion. After a clean stop, SQLite needs space for a new WAL index, and reports
`SQLITE_IOERR_SHMSIZE`, not `SQLITE_FULL`.

## What remains

- Queries verify nothing, so damage to a value or an index goes unnoticed [until the next open](bugs/damaged-row-spreads.md).
- Digests are compared after a new snapshot and [at most hourly](bugs/divergence-unnoticed.md), and a host serves a snapshot with wrong rows until it gets the next one.
- If no host or writer holds the commits behind a snapshot as entries, or no writer may read them, nothing can tell which
  rows are right. Both devices then report `TABLES_DIVERGED`.
- A file that has lost its whole log or the device's admission [needs a new join](bugs/unreadable-file-strands-writes.md), and is listed as unreadable.
