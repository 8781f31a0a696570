# Invitations and catch-up on reusable snapshots

## Problem

[Reusable chunks](snapshot-partitions.md) make two snapshots share most of their bytes. Storage, upload and catch-up still treated each
snapshot as new. The protocol is in [the replication format](../docs/format-replication.md#snapshots).

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| Where is a chunk stored? | Once per group, under its hash, while a snapshot or a running build lists it. | Under each snapshot's slot: every invitation would write the whole group to three hosts' disks. |
| Which key encrypts it? | A random secret per chunk, listed in the header. A key rotation replaces the header only. | A key derived from the content: a former member could confirm a guess about rows written after its removal. |
| How does a host return to 42a1f311? | 42a1f311 takes a reusable snapshot for an unfinished build, deletes it, and asks a writer for another. | Storing both layouts, which costs the saving. A snapshot that is a log item cannot be deleted, and does keep its slot. |
| When does an inviter upload? | At once, unasked, if its base has the weight that the host last reported. | Waiting for the host's request: one more round trip in which the app can close. |
| When does a host start a join? | When it has the manifest. It sends the stored chunks while the new ones arrive. | When the snapshot is complete, which puts the upload before the download. |
| What does a joiner's second donor push? | 64 KiB; the rest on request. | Nothing: a failover then took more than two round trips. Everything: the link carries chunks twice. |
| How does a member find the differing chunks? | It encodes its own rows for each chunk whose digest they match, and downloads the others. | Merging a partial snapshot: the log would hold an item that this member can neither verify nor forward. |
| Log or snapshot? | The sender compares the bytes of the commits that the peer lacks with those of the whole snapshot. | Comparing with the differing chunks, which only the receiver knows. So a backlog just below the snapshot's size still travels as commits. |

## A merge in slices was not atomic

Verifying and merging a snapshot of 600,000 rows held the group's thread for 11 to 25 s. Commit d338c317 ran both in slices, each with its own commit, so a query
could see part of the snapshot. [One commit now merges the differing rows](snapshot-atomicity.md).

**The slices caused a second bug.** A sender that cannot build a snapshot falls back to commits which hold deleted values. It also could not build one in the middle
of a merge, so a local write between two slices sent those commits to a later member. The simulator missed it, because no virtual time passes inside a task, so its merges took one slice.

## Measurements

The budget omits the inviter's delay and upload. Real processes and warm JVMs, on a machine that other builds overloaded (load 30 to 110 on 24 cores). Times are upper bounds.
Each invitation follows 10 updates, and is redeemed 1 s after its creation.

```sh
bin/dundb rig bench join --batch 1 --warmup-joins 5 --settle-s 4 --rows 100000 --load-batch 50 --joiners 10 \
  --updates-before-invitation 10 --link broadband
```

| Rows, link, edits | Joins | Join p50 / max (budget), s | Inviter's upload p50 / max, KB | Inviter's CPU p50, ms |
| --- | --- | --- | --- | --- |
| 42a1f311: 100,000, `broadband`, recent | 3 | 22.7 / 23.7 (4.11) | 11,647 / 13,650 | 7,670 |
| 100,000, `broadband`, recent | 10 | 2.95 / 2.98 (4.11) | 83 / 1,512 | 350 |
| 100,000, `broadband`, uniform | 6 | 3.00 / **5.90** (4.19) | 161 / 4,180 | 510 |
| 200,000, `broadband`, recent | 5 | 5.59 / **9.49** (7.77) | 125 / 6,827 | 550 |
| 20,000, `broadband`, recent | 8 | 0.79 / 0.95 (1.14) | 51 to 70 | 240 |
| 20,000, `mobile`, recent; the inviter stops after 2 s | 8 | 1.56 / 1.80 (2.13) | 53 / 93 | 240 |
| 20,000, `worst`, recent | 5 | 4.50 / **4.73** (4.54) | 64 / 71 | 300 |

Each upload above 1 MB, and the bold join in its row, belongs to the first invitation, seconds after the benchmark's bulk load. See
[its trace](#the-first-invitation-after-a-bulk-load). The CPU time is the whole process's, with the 10 commits; at 100,000 rows a build alone takes 130 to 190 ms.

| Case, one run each | Result |
| --- | --- |
| A member returns after 40,000 commits over 5,000 rows | 125 KB in 0.6 s; a joiner gets 128 KB |
| The same after 300,000 commits, with shorter rows | 88 KB in 1.2 s; a joiner gets 89 KB |
| A member of a 30 MB group lacks one commit that its peer has only in a snapshot | 48 KB in 4.8 s, nearly all of it CPU time |
| 462 local writes during a catch-up of 1,000,000 rows in slices that commit, with no idle core | p50 52 ms, p99 164 ms (goal 50), max 208 ms |

At 350da6ba, 1,102 new simulator seeds with `TINY_CHUNKS` (from 39200000) found no wrong row and one late heal: seed 39201200 took 13.9 s of a limit of 12.8.
It fails alike without `TINY_CHUNKS`, and passes without `BLOCKED_UDP`. The goal was 20,000 seeds.

## The first invitation after a bulk load

A trace of the builds at 100,000 rows, in seconds from the last commit of the load:

| Time | Event |
| --- | --- |
| -7 | The last build under load starts. 2.4 MB of commits follow it, which is just below the limit for a busy group. |
| 2 | The group is quiet, and a host asks the founder for a routine snapshot. |
| 4.6 | It is built. 204 of its 553 chunks are new, about 2.3 MB, and the uplink has 5 Mbit/s. |
| 6.5 | The benchmark invites. That snapshot has 3 new chunks. |
| 9.2 | The host has both. The benchmark counts 1.65 MB for the invitation. |

So the bytes are the load's last rows, which the hosts need once as chunks, and not the invitation's. That join took under 3 s of a budget of 4.1, because the host sends the stored chunks first.
With `--settle-s 10`, six invitations including the first uploaded 73 KB at the median and 102 KB at most. The schedule is unchanged. More frequent builds under load would shorten this upload,
but each one rewrites the older chunks that the load's deletes and edits have touched: here 204 new chunks for a growth of 88.

Of the inviter's CPU time in those six (p50 0.5 s under a profiler, 0.38 s in three without), 42% was the JIT compiler, 29% the survey and 4% the encoding. The survey spends three quarters in its five to seven JNI calls per row and SQLite.
Fetching batches with `group_concat` does not help: in a probe, SQLite alone then needs 0.3 to 0.65 µs per row.

## A joiner's disk after 200,000 deletes

Directly after the join, the data directory has 27.2 MB: the file 12.2 (tombstones 9.3, the stored snapshot 2.9), the write-ahead log 12.9, and the two native libraries 2.1. The log is emptied 10 s later.
Emptying it before the gate opens would add a checkpoint to every join, and still leave 14.3 MB against a goal of 13.2. That goal needs 6 bytes less per tombstone, whose salt takes 5 and whose tag 1.

## Next

1. A member encodes, verifies and compares the chunks that equal its rows. Skipping the last two would make catch-up proportional to the difference.
2. Cache each table's survey sums in memory, so that a second invitation reads only the changed tables.
