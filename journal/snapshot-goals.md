# The goals of snapshots, and what stands in the way

Real processes on one machine, with three hosts unless stated. All builds have the merge into a copy, and the last is 3ff864c7. Each figure is one run.
**R** marks four reserved cores, which all processes of the run share; CPU steal was under 0.1%. **S** marks saturated cores, at a load average of 70 to 150 on 32: there bytes count, and a time is only an upper bound.

```sh
bin/dundb rig bench join --batch 1 --warmup-joins 10 --settle-s 10 --rows 100000 --load-batch 50 --joiners 20 \
  --updates-before-invitation 10 --link broadband --seed 39
```

The month, the returning members and the local writes came from scripts outside of this repository, which drive the Java and HTTP APIs.

| Case | Goal | Measured | Met? |
| --- | --- | --- | --- |
| Redeemed after 1 s, 20,000 rows. Seconds: p50 / max (budget). R | The budget, plus the inviter's delay and upload | `broadband` 0.80 / 1.02 (1.13), `mobile` 1.53 / 1.74 (2.11), 20 joins each; `satellite` 2.46 / 2.70 (2.73), `worst` 4.25 / **5.93** (4.53), 12 each | Except [one join](#the-slow-join-on-worst) |
| The same, 100,000 rows. R | | `broadband` 2.93 / 3.15 (4.11), 20 joins | Yes |
| The same, 200,000 rows | | S: `broadband` 5.59 / 5.66 (7.76), 8 joins; `worst` 12.6 / **15.8** (11.2), 5. R: `mobile` **26.4 / 30.4** (16.9), `satellite` 9.61 / **11.4** (9.37), 4 each | [Only on `broadband`](#200000-rows) |
| That inviter's upload, 100,000 rows. R | 150 KB | 81 KB, at most 105 | Yes |
| Its CPU time. R | 0.3 s | 0.33 s, from 0.19 to 0.62; over 42 invitations on saturated cores, 0.29 s | [At the limit](#the-inviters-cpu-time) |
| The inviter stops after 2 s, on `mobile`. R | The join finishes | 10 of 10, in at most 1.62 s | Yes |
| A month: 600 edits of 20,000 rows in 60 sittings, and four invitations. Upload of snapshots over that of commits | 2x; uniform no worse | Recent: 0.32 / 0.37 MB, **0.9x** (42a1f311: 5.10 / 0.38). Uniform: 2.31 / 0.28 MB (42a1f311: 3.38 / 0.33). Only the invitations caused builds. | Yes |
| A member returns after 300,000 commits over 5,000 rows | 1.5x a joiner's bytes | 286 KB against 380, **0.75x** | Yes |
| The same after 50,000 commits over 100,000 rows | | 5.3 MB against 6.4, **0.83x** (7a485dab: 15.9 against 5.4) | Yes |
| A member lacks one commit of a 30 MB group | The differing chunks | 48 KB | Yes |
| Local writes in a catch-up of 1,000,000 rows. R | p99 50 ms, at most 250 ms | p99 69 ms, at most 234 ms (7a485dab: 15.8 s); [all runs](snapshot-atomicity.md#measurements) | The maximum narrowly; not the p99 |
| 10,000 live rows and 7,000 deleted | 600 KB | 649 KB with one operation per commit, 689 with ten | [No](#600-kb) |
| A tombstone on disk | 50 bytes | 46.5, [as measured earlier](snapshot-transfer.md#a-joiners-disk-after-200000-deletes); the layout is unchanged | Yes |
| 500 rows and 1,000 former members, in cohorts of 25 | 700 KB, within the budget | 620 KB and 0.56 to 0.72 s (0.77), [as measured earlier](former-members.md); two new runs did not finish their set-up | Earlier |
| The same, leaving one at a time. S | | 1,388 KB | [No](#members-that-leave-one-at-a-time) |
| Simulator seeds with `TINY_CHUNKS` | 20,000 | 621, and 163 selected for `STAGED_MERGES`: no wrong row, and three late heals that fail alike at 7a485dab. An unfinished batch had a fourth, 39423000, which was not compared. | No: a seed takes 4 s or more of one thread |

| Reproduction script, S | Result |
| --- | --- |
| `growth-snapshots-multiply-upload` | Passes: 2.1 times the written bytes (3) |
| `growth-offline-backlog-heals-late` | Passes: 7.2 s (10) |
| `sync-one-commit-behind-transfers-group` | Passes: 8.2 s (10) |
| `sync-snapshot-catch-up-blocks-writes` | Passes: 0.4 s, and 0.1 s on reserved cores (2.5) |
| `growth-joiner-downloads-tombstones` | **Fails.** It receives 2.8 MB (3.2), and stores 24.6 MB (13.2). |

The last script reads the directory's size directly after the join, when the WAL is half of it. Without the WAL it is [14.3 MB](snapshot-transfer.md#a-joiners-disk-after-200000-deletes):
tombstones 9.3, the stored snapshot 2.9 and two native libraries 2.1. By calculation, full pages would leave 13.6, so only a shorter record passes, which is a new file format.

## The slow join on `worst`

Eleven joins took 4.22 to 4.29 s, and one 5.93. The goal allows 5.56: the budget, 0.9 s of delay and 0.13 s of upload. The excess of 1.7 s is one round trip, as after a loss that no repair symbol covers;
that link loses 3% of its packets. The join was not traced.

## 200,000 rows

On `mobile`, 13.2 MB arrive at 4 Mbit/s of 9. The host offers only 1 to 3% more than arrives, which is about the link's loss, so the queue drops little. The joiner installs the same rows in 5.6 s on `broadband`.
So the sender's rate is too low; [its control](transport-rate-control.md) was tuned on 1.4 MB, and is the suspect, but was not traced. Without a new invitation, on saturated cores, three joins of 100,000 short rows took 7.0 / 9.4 s
for 4.9 MB, and 5.9 / 6.4 s for 4.5 MB with 42a1f311 (budget 6.65). That may be a regression; three joins do not establish it.

On `satellite` and `worst`, one invitation of each run also uploaded over 2 MB on saturated cores, as [after a bulk load](snapshot-transfer.md#the-first-invitation-after-a-bulk-load). Their misses were not analysed further.

## The inviter's CPU time

It hardly depends on the rows: 20,000 take 0.27 to 0.31 s. By thread, in ms per cycle of 10 updates, an invitation, a join and the benchmark's check of the rows; means of ten cycles at 100,000 rows, S:

| Cycles | Snapshot build | JIT compilers | HTTP and the writes | Sync and network | All |
| --- | --- | --- | --- | --- | --- |
| 1-10 | 197 | 174 | 78 | 70 | 543 |
| 11-20 | 166 | 111 | 70 | 62 | 430 |
| 21-30 | 152 | 156 or more | 62 | 57 | 454 |
| 31-40 | 162 | 89 or more | 58 | 50 | 380 |

The build alone takes 134 to 226 ms in `rig bench snapshot`. So the JVM is not yet warm after 40 invitations, and its compilers are more than the miss. A cache of the survey's sums was not built: ten updates touch the largest tables.

## 600 KB

The live rows alone, as JSON in Zstandard, take 614 KB; the snapshot adds 7,000 tombstones and every version to them. [Its parts](snapshot-partitions.md#which-rows-share-a-chunk) are 263 KB of random key bits, 165 of text and 99 of timestamps.
The cut into small chunks is not the cause: with five times the rows in each, 689 KB become 638, and each edit would upload five times as much. The rest needs another format.

## Members that leave one at a time

The stored control records of 94 members, who each had their own invitation, wrote once, and were removed from a group with one other device:

| Record | Per member | Bytes per member |
| --- | --- | --- |
| Invitation | 1 | 409 |
| Admission | 1 | 277 |
| Removal | 1 | 258 |
| Hosts' receipts | 3 | 503 |
| Key rotation | 1 | 420 |

Packing shortens these 1,870 bytes to about 1,340 on the link. The goal leaves 650. The seven signatures are 448 bytes, and the device's key, its proof, the invitation's key and its share 208: 656 that no packing
can shorten, before any rotation. A record's id covers its signature, so a joiner could omit them only if a checkpoint also replaced control records.
