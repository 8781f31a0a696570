# Snapshot installation: chunk by chunk, with stored progress

## Problem

At 20 Mbit/s a chunk of about 900 rows arrives every 17 ms. If installing it takes less, the join is
bound by the link and ends one chunk's time after the last byte. The installation must also survive a
crash, keep local writes, and never report a table as complete when it is not.

All times were measured on 8 cores under a load of 11-24, and repeat only within about 30%.

## Inserts

A probe inserted 20,000 rows into 40 tables, without their metadata (best of 7):

| Method | ms |
| --- | --- |
| Rowid table, random order, one row per statement | 111 |
| Rowid table, key order | 98 |
| WITHOUT ROWID, key order | 94 |
| The same with a JDBC batch | 77 |
| The same with 16 rows per statement | 48 |
| The same with 64 rows per statement | 55 |

Key order and WITHOUT ROWID were expected to halve the time. They gain 15%; the cost per statement
dominates. So a segment is inserted 16 rows at a time, with no lookups, if one query shows that its key
range has no state yet. A test for an empty table would fail from the second chunk on. Any other segment
is merged row by row.

## Whole installation

Thread CPU time for 20,000 rows in 24 chunks, with a commit after each:

| JVM | Total ms | Header | First chunk | Later chunks |
| --- | --- | --- | --- | --- |
| Warm, commit d74ea7c | 196-305 | 10 | 12 | about 10 |
| New, commit 46cf7ad | 894 | 270 | 111 | about 23 |

A warm joiner keeps up with the link. Its profile is flat: SQLite's inserts 18%, commits 16%, decoding
12%, binding 11%, metadata 7%, the header 6%, digests 5%. In a new JVM, 40% of the time goes to the first
two chunks, which load classes and libraries, and the rest is slower than the link.

With a heap of 24 MB, 1,000,000 rows (50 MB) were encoded in 31 s and installed in 14.5 s of CPU time;
100,000 rows took 4.3 s and 2.3 s, each in a new JVM. The pass that selects the vocabulary is a third of
the encoding. It reads every row, because the first rows of a table with ordered keys are a biased sample.

## Completeness after a restart

A stateless installer can check each chunk, but after a restart it cannot know whether an earlier chunk
was invalid. So the chunk index and the running row count and digest are stored in the transaction of
the rows, and `finish` depends on nothing else.

## What the tests found

- Comparing snapshots plus remaining commits with all commits failed on 6 of 25 seeds, and the snapshot
  was right. A value that arrived before its ADD COLUMN stayed invisible when the column was appended.
  The migration now rebuilds a table that has such a value.
- Limits on decoded bytes did not bound disk use: a column id or a version is sent once, but stored in
  every row. Both now count toward a chunk's limits. This came from reading the code, not from a test.

## Conflicts

A commit names the versions that it overwrote; a snapshot does not, which saves 4 bytes per overwritten
version. Reporting every replaced local value would flood a returning member with false conflicts. The first rule, to report a value only if
the snapshot held nothing as late by its author, missed conflicts; see [conflicts in snapshots](snapshot-conflicts.md).

## One path, with the key first

A joiner installed early, and checked the result, only if the snapshot's own control records gave it the key. An
invitation is normally newer than the snapshot. Then the snapshot entered the log first, and a wrong digest was only
logged: the gate opened with 3,896 of 5,002 rows. The tests had always invited first.

| How the key arrives first | Verdict |
| --- | --- |
| Append all control records with the snapshot | The log would hold invitations and removals ahead of their commits. |
| Send them twice | In a classroom, hundreds of admissions. |
| **Send only the shares that lead to that key** | Chosen. A key's id is its hash, so they need no signature. |

A merge into tables with rows cannot be undone, and a rollback would fail the local writes of the same transaction. So
such a snapshot is decoded twice. A member that ended the session at an invalid snapshot could never receive the removal
of its author, so it skips the snapshot like a refused commit. The simulator then found a sibling: a device let an
invalid snapshot of its own replace log items. It now verifies that one too, on the group's executor.

Seed 613762 found that the commits after a skipped snapshot were still applied, without their predecessors inside it.
They now wait for those, unless the snapshot's author is removed. In seed 723617 a member waited for good, because it took a host
with only such a snapshot for all that it needed. It now dials the other hosts and members.
A snapshot that proves invalid only after an upgrade had the same fault: its successors were applied, and a writer
returned them to its log. Past a gap, a writer now returns only the items that its rows hold.
In seed 2058898 a snapshot entered the log before its key. One batch then delivered the key and a later commit, which was
applied before the snapshot was verified. Once an awaited key has arrived, new commits now wait for the retry of the deferred items.

A snapshot or commit of a later format keeps the gate closed. A modified member can thereby stop all joins [until its removal](later-formats.md); opening the
gate instead would give a wrong answer in every honest upgrade. At first, a synced device applied the commits after an
unknown one. The simulator then saw a transaction's row in one table while its other table did not exist. So all later
items wait too. Only a device's own commits do not, since they depend on nothing that waits.

## The size of a small join

The goal is 35 KB for 500 rows, and it is missed. In one run each of `rig bench join --rows 500`, a joiner received 52,795
bytes with 40 tables and 46,991 with 5. The snapshots alone had 48,934 and 43,225 bytes. The handshake, the control
records, the manifest and the key shares add under 4 KB, so only a smaller encoding of rows can close the gap.
