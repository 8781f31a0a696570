# An atomic snapshot merge: compare in slices, merge the difference in one commit

## Problem

42a1f311 verified and merged a returning member's snapshot in one task, so local writes waited up to 25 s. Commit d338c317 merged in slices, each with
its own commit. A query or a local transaction could then see a part of another device's transaction, also after a crash: `AtomicCatchUpTest` saw 30
of one statement's 80 rows. The goal is both: an atomic view, and local writes within 50 ms at the p99 and 250 ms at most.

## Options

Only the first and the last were built.

| Option | Verdict |
| --- | --- |
| Slices that commit (d338c317) | p99 164 ms, at most 208 ms, and wrong answers. |
| Slices, with queries pinned to the state before them | A device would not read its own writes, local transactions still see a part, and a crash loses the pin. |
| Slices in the order of the versions | A snapshot does not say which transaction wrote an overwritten value. So no proper prefix is known to be closed. |
| Roll the merge back when a write arrives | An app that writes more often than the merge takes never catches up. |
| Merge each table when a statement first uses it | Queries on the large table would wait, and that is the table which the app shows. |
| Merge into a copy of the file, or of the tables, and swap | The only one that meets both goals for any difference. The copy must follow every commit, local table, conflict, idempotency record and log record meanwhile, and open cursors must survive the swap. |
| **Compare in slices, and merge the differing rows in one commit** | Chosen. The wait is proportional to the difference, and nothing is stored between slices. |

The verification already decoded every chunk, so it now also looks its rows up, one chunk per task. It keeps up to 8 MiB of differing rows; a chunk past that,
or one that mostly differs, is decoded again. Skipping an equal row is the same as merging it at the time of its comparison, so later writes need no
care. Only clearing the tables or a rollback voids the comparison. A row with a lost value or an equal write on either side is always merged.
The state of a half-applied log item, and the commits that waited for it, are gone from `LogApplier`.

## Measurements

Real processes on loopback. A member with a write every 50 to 100 ms returns to a later joiner, which has the commits only in a snapshot. One run each;
CPU steal was not measured.

| Rows; of them differing | Build | Idle CPU | Writes | p50, ms | p99, ms | Slowest, s |
| --- | --- | --- | --- | --- | --- | --- |
| 1,000,000; 1,000 | The comparison alone | 1% | 410 | 17 | 90 | 12.3 |
| | With the proof by digests, below | 7% | 412 | 17 | 64 | 1.6 |
| | The same, on eight reserved cores | 68% | 377 | 9 | **28** | **1.1** |
| | After compaction was enabled, on four reserved cores | 52% | 212 | | | 1.42 |
| | The same, with the survey in the background | 48% | 204 | | | **0.13** |
| 600,000; all | With the proof by digests | 1% | 36 | | | **4.9** |

**My wrong guess** was that the merge is the only long task. With 1,000 differing rows it takes 0.07 to 0.2 s. The 12 s came directly after it: `HiddenAncestors`
proves that the snapshot holds the member's old commits, and for that decoded the whole snapshot and hashed every row. It now skips each chunk whose digest equals that of the rows.

The proof's survey then still read the metadata of all rows on the group's thread, for 0.5 to 0.9 s per million. Above 64 chunks it now runs on a background thread, from a pinned
reader, while the sender waits for its result. Only the differing chunks and the later commits are read on the executor.

A sender used to prefer a snapshot as soon as it saved 256 KiB. The commits of the organizer dataset take 2.5 times the bytes of their snapshot, so a member that had missed an
import would get the merge that cannot pause. A snapshot above 1 MiB, about 17,000 rows, must now be four times smaller than the commits. That costs such a member up to four times the bytes.

600 new simulator seeds, from 39300000 and 39310000, had 501 writes and 140 crashes directly after the start of a verification (`INTERRUPTED_CATCH_UP`). Seed 39300133
failed with a stalled session, as it does before these changes.

## What stands in the way of 250 ms

1. **A large difference** takes about 8 µs per row in one SQLite transaction, and a file has one writer. So 250 ms allows about 30,000 new rows, whatever the code around it does.
   Beyond that, only the merge into a copy helps. A single large commit has the same limit.
2. A member also compares the chunks that it has just reproduced from its own rows. Skipping those would shorten the catch-up, but no wait.
