# An atomic snapshot merge: compare in slices, and merge a large difference into a copy

## Problem

42a1f311 verified and merged a returning member's snapshot in one task, so local writes waited up to 25 s. Commit d338c317 merged in slices, each with
its own commit. A query or a local transaction could then see a part of another device's transaction, also after a crash: `AtomicCatchUpTest` saw 30
of one statement's 80 rows. The goal is both: an atomic view, and local writes within 50 ms at the p99 and 250 ms at most.

## Options

The first and the last two were built.

| Option | Verdict |
| --- | --- |
| Slices that commit (d338c317) | p99 164 ms, at most 208 ms, and wrong answers. |
| Slices, with queries pinned to the state before them | A device would not read its own writes, local transactions still see a part, and a crash loses the pin. |
| Slices in the order of the versions | A snapshot does not say which transaction wrote an overwritten value. So no proper prefix is known to be closed. |
| Roll the merge back when a write arrives | An app that writes more often than the merge takes never catches up. |
| Merge each table when a statement first uses it | Queries on the large table would wait, and that is the table which the app shows. |
| Merge into hidden copies of the tables, and swap their root pages | Each slice commits, and 1,000 random keys dirty about 2,000 index pages: by calculation 15 GB of writes per million rows. Migrations, search indexes, drops and conflicts would each need a staged form. |
| **Compare in slices, and merge the differing rows in one commit** | Chosen for a small difference. The wait is proportional to it, and nothing is stored between slices. |
| **Merge into a copy of the file, and rename it** | [Chosen for a large one](#the-merge-into-a-copy). The ordinary merge code runs unchanged, in one transaction. |

The verification already decoded every chunk, so it now also looks its rows up, one chunk per task. It keeps up to 8 MiB of differing rows; a chunk past that,
or one that mostly differs, is decoded again. Skipping an equal row is the same as merging it at the time of its comparison, so later writes need no
care. Only clearing the tables or a rollback voids the comparison. A row with a lost value or an equal write on either side is always merged.
The state of a half-applied log item, and the commits that waited for it, are gone from `LogApplier`.

## Measurements of the merge in one commit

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
import would get the merge that cannot pause. A snapshot above 1 MiB, about 17,000 rows, then had to be four times smaller than the commits. That cost such a member up to four times the bytes, and the merge into a copy has removed the rule.

600 new simulator seeds, from 39300000 and 39310000, had 501 writes and 140 crashes directly after the start of a verification (`INTERRUPTED_CATCH_UP`). Seed 39300133
failed with a stalled session, as it does before these changes.

## The merge into a copy

A large difference takes 8 to 16 µs per row in one SQLite transaction, and a file has one writer. So only a second file can leave the first free.

1. A background thread copies the file from a pinned reader, and merges the header, whose migrations can rebuild tables.
2. The group's executor merges one chunk per task into the copy. `WriteTracker` meanwhile names what is written to the file: rows, records of the log, properties and dismissed conflicts.
3. A round copies those, and merges the snapshot's state of each written row again. Rounds repeat until at most 16 rows are left.
4. The last round runs in the task that appends the snapshot to the log. The writer continues on the copy, and its commit renames that over the file.

| Question | Choice | Rejected |
| --- | --- | --- |
| How does the copy follow a write? | Reset the row to the file's state, with its lost values and conflicts, and merge it again. The result equals one merge at the end, which a test can assert. | Applying the commits to the copy: an own value that arrives after the one that beats it is listed as no conflict, and local tables have no commits. Temporary triggers: each large merge and rollback drops them. |
| How is a row found in the snapshot? | A sorted array of 4-byte key hashes per differing chunk, from the comparison. | A table of the snapshot's rows, which would double the writes. |
| What about a schema change, an erasure or a rollback? | Delete the copy and compare again, three times at most. | Following them: each is rare, and needs its own code. |
| How do pages reach the file? | A rename. An open cursor keeps the former file, because SQLite leaves the WAL alone once its database has moved. | The backup API, which writes the whole file in one transaction. |
| What if the process dies between the deletion of the WAL and the rename? | A first rename to `-merged` is the commit point, and each opening completes it. | Emptying the WAL first, which any open cursor prevents. |

`StagedMergeTest` gives two clones the same random writes, of which one merges in steps and the other afterward. It compares rows, lost values, conflicts, records and properties. It fails in 9, 4 and 12 of 20 seeds
without the reset of conflicts, the check of conversions and the tracking of local tables.

### Measurements

Real processes on four reserved cores, which hold the member, its peer, a relay and the Python client; no CPU steal. The disk is shared with builds of other checkouts. The member is a new JVM with
1,000,000 rows and three indexes. It writes every 20 ms, by turns an insert and an update of a random row, until 12 s after the merge. Each line is one run.

| Difference | Build | Catch-up, s | Writes | p50, ms | p99, ms | Slowest, ms |
| --- | --- | --- | --- | --- | --- | --- |
| All rows are new | One commit (7a485dab) | 21.2 | 468 | 10 | 77 | **15,820** |
| | The copy; until 1 s after the merge, and without later commits | 19.8 | 575 | 10 | 52 | 78 |
| | With the proof in the background, and 1,000 commits after the snapshot | 22.5 | 1,017 | 8 | 70 | 262 |
| | With 4 instead of 11 syncs at the replacement | 22.9 | 1,002 | 7 | **69** | **234** |
| All rows are updated | The copy; the percentiles end before the proof | 51.7 | 1,332 | 13 | 49 | **8,304** |
| | The last build, with 400,000 rows | 19.1 | 760 | 9 | 96 | 248 |
| | The last build, on saturated cores | 59.3 | 986 | 30 | 213 | 1,124 |
| 1,000 scattered rows | One commit; the last build stages these, and was not run | 26.9 | 1,142 | 8 | 42 | 413 |

**What stands in the way of a p99 of 50 ms.** In the 234 ms run, the nine slowest writes were four in the JVM's first 3 s, while it stores the download (76 to 234 ms), two at about 9 s (89 and 93), two in the last second, when the copy is flushed to
the same disk (114 and 119), and one at the replacement (225). The first group is as slow in 7a485dab. The replacement's time was not broken down; fewer syncs gained little or nothing.
The snapshot's builder, which wrote in the same way, had a p99 of 27 to 83 ms and a maximum of 116 to 281.

**My wrong guess, again,** was that the merge is the last long task. The member's updates had changed half of the chunks, so the proof after the merge could skip few, and read the others on the executor.
All of it now runs in the background, and takes only each chunk and each batch of commits from the executor. The member's own commits wait for that proof: at a million updated rows they had not arrived 14 s after the merge, and on saturated cores took 20 s.

**A second one** was that 1,000 rows always merge quickly. One row in each of 1,000 chunks dirties thousands of pages, so each differing chunk now counts as 20 rows.

## What can still delay a write

- A catch-up without a copy, which is a [known issue](../docs/known-issues.md).
- One large commit in a backlog, and the work that a snapshot shares with such a commit: hiding the rows of a dropped table, and searching a table for erased keys or for the marks of a converted counter. They run in the last round, and were not measured.
- The first round decodes, in one task, the commits that the snapshot lacks.
