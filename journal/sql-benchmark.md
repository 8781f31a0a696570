# SQL beside plain SQLite

## Method

`dundb rig bench sql` runs the same seeded operations on plain sqlite-jdbc and on the Java, JDBC and
HTTP interfaces in turn, and compares every result. The reference has the same durability, cached
statements, and ordinary rowid tables. Its 16 writers share one connection behind a lock, because
separate connections would sleep in SQLite's busy handler and flatter DunDB.

The probes below used that workload on 8 shared cores at a load of 27 to 52. Wall time was
meaningless there, so they give the CPU time of the calling thread.

## Findings

| Operation | Plain | Java | JDBC |
| --- | --- | --- | --- |
| 10,000 inserts into 40,000 rows, with the quadratic savepoint journal (ms) | 145 | 29,199 | 20,401 |
| The same after that fix and the batching of row metadata (ms) | 118 | 320 | 356 |
| Query of one row of 50,000 (microseconds, three rounds) | 11-16 | 12-17 | 10-12 |
| Query of 100 rows by a secondary index (microseconds, three rounds) | 192-329 | 686-976 | 431-583 |
| Commit of one update in 2,000 rows (microseconds, after 12,000 commits) | 132-202 | 480-768 | |

- **Secondary index.** The rows of one list are inserted together. A rowid table keeps them on a few
  pages, while DunDB orders rows by their random key, so each is on another page. That is the likely
  cause; see [row state storage](row-state-storage.md) for why tables have no rowid.
- **One-row commit.** Plain SQLite writes 4.5 KB, one page. DunDB writes 31.5 KB, because the row, its
  metadata, the log records and their key index are in separate B-trees. About two thirds of the
  profile's samples are in `COMMIT`; the signature has 5% and the encryption 3%. So the next step is
  fewer pages per commit, not faster cryptography. It was not tried.
- The JIT compiler needed more than 10,000 commits on this machine: the first 3,000 took 2,323
  microseconds each.

## First complete run

`--rows 2000 --rounds 1` at a load of 28 to 42 returned equal results everywhere. One round on a busy
machine is only an indication. The figures are median wall times, as ratios to plain SQLite.

| Operation | Target | Java | JDBC | HTTP |
| --- | --- | --- | --- | --- |
| Commit of one update | at most 1.5 | 2.0 | 1.6 | 3.7 |
| Commit of 10,000 inserts (one sample) | at most 2 | 2.7 | 1.4 | 2.8 |
| Query of one row | at most 1.1 | 0.9 | 1.2 | 613 |
| Query of 100 rows | at most 1.1 | 0.8 | 0.9 | 37 |
| 400 commits by 16 writers (one sample) | at most 0.5 | 0.51 | 0.50 | 1.19 |

Opening the device and writing took 64 ms (target 20), and a second device applied 16,400 remote rows
per second (target 100,000).

## Arrival order, and fewer pages

9696c71 against 67519f7, three alternating runs each at `--rows 2000 --rounds 10`, on eight idle cores. The Java API:

| Operation | Before | After |
| --- | --- | --- |
| Commit of one update | 1.81-1.95 | 1.77-1.96 |
| Commit of one insert | 1.85-2.07 | 1.69-1.76 |
| 400 commits by 16 writers | 1.02-1.12 | 0.90-0.99 |
| Commit of 10,000 inserts | 3.17-3.48 | 1.21-1.34 |
| Remote inserts per second | 20,000-26,000 | 59,000-82,000 |

The local bulk gain is the [rowid layout](row-state-storage.md). The remote gain also includes three changes that
were not timed separately, and a warm-up round that the earlier benchmark lacked:

- A large merge runs without triggers and CHECK constraints. A statement with a function call can fail, so SQLite
  copies each page before the statement first changes it.
- Its page cache is 64 MiB. With 16 MiB, spills and rereads were 14% of the receiver's profile.
- Its checkpoint runs in the background.

Later, a commit of new rows skipped its lookups (29% of the merge): it appends with DO NOTHING, and starts over if a
row is missing afterward. [Sixteen writers](client-transactions.md#sixteen-writers) have their own entry.

## The one-row commit

**Wrong guess.** The earlier profile blamed pages. Bytes written per commit fell from 31.5 KB to 18.7 with a one-page
table for the latest log records, and to 16.2 with a ring of 16 fixed pages. The median hardly moved. A bare probe
shows why; these are microseconds for WAL-shaped writes and one sync:

| 1 page | 2 pages | 3 pages | 3 pages of 2 KiB | 3 pages of 1 KiB | 1 page, `fdatasync` | 512 bytes, `fdatasync` |
| --- | --- | --- | --- | --- | --- | --- |
| 190 | 203 | 215 | 201 | 192 | 189 | 188 |

So neither smaller pages nor a separate redo log can gain more than 27. The rest is CPU. Leaving out one part at a
time, in alternating blocks on the shared machine (medians, microseconds):

| Plain SQLite | DunDB | No signature | No row metadata | No log records | None of the three |
| --- | --- | --- | --- | --- | --- |
| 239 | 446 | 390 | 401 | 406 | 323 |

The remaining 84 are flat: capture, reading the old metadata, encoding, the log's bookkeeping and the status. Reusing
the AES-GCM cipher took encryption from 5.7% of the profile to 1.6%.

**Roofline.** The benchmark's `signed log` is plain SQLite plus one encrypted, signed log row, with no capture and no
versions. Row versions add a third page. [The current figures](../docs/sql-performance.md) show how little of the
target's 50% that leaves on a disk that syncs in 0.2 ms. Not built:

| Option | Gain at most | Why not |
| --- | --- | --- |
| Sign on another thread during the fsync | 56, less a thread's wake-up | An entry's id covers its signature, so the log would need an unsigned record and a recovery path for it. |
| Buffer row metadata in the log records' page | 45 | Every reader of metadata, snapshots included, would need the buffer. |
| Conscrypt's Ed25519 | About 15 | A native library in every app. |
| Precomputed signature nonces | About 50 | Home-made cryptography. |
| The update hook instead of triggers | About 15 | Cascades and key checks need the triggers anyway. |

## Three misses at 3eb1327

The one-row commit took 1.57-1.77 times plain SQLite's time, 16 writers reached 1.7-1.9 times its rate, and a device
applied 88,000 remote inserts or 28,000 updates per second. That benchmark ran the remote operations last, so its
"2,000 rows" were then 90,000 to 290,000. They now get a table of their own, and a plain SQLite reference.

## Signing during the fsync

The first option of the table above was built after all. The store commit holds each ciphertext and its log position.
Meanwhile another thread signs the entries and appends them to the log in memory, and the next commit stores those
records. Ed25519 is deterministic, so a restart derives the same entries. It also refuted "each entry names the
previous one, so a batch cannot be signed on another core": the chain is serial, but independent of the SQL.

c400d29 against 3c919d5, three alternating runs on eight idle cores, `--rows 2000`, the Java API:

| Operation | Before | After |
| --- | --- | --- |
| Commit of one update | 1.69, 1.55, 1.71 | 1.56, 1.40, 1.53 |
| Commit of one insert | 1.57, 1.61, 1.48 | 1.57, 1.52, 1.51 |
| 400 commits by 16 writers | 0.74, 0.56, 0.68 | 0.49, 0.55, 0.51 |
| Query of one row, by caching its column names | 1.15, 0.77, 1.12 | 0.91, 1.24, 0.95 |

Signature and append had been 21% of the writer's CPU time, but waking the other thread costs 6%. The design also had
two faults that later tests found: a batch larger than the log's cache was read as corrupt, and a corrupt unsigned record
prevented the load. A commit with an idempotency key stores its own id, and so is still signed first.

7c72f52 then started signing after every fourth commit of a batch, and removed streams and copies that were together
about 4% of the profile. Those two were not timed separately.

## Remote changes

Thread CPU time in ms to merge and commit 50,000 changes, at a load of 20 to 40: the median of three rounds, with the
variants alternating. A difference below 15% means little.

| Variant | Updates, 100,000 rows | Updates, 1M rows | Inserts, 100,000 rows | Inserts, 1M rows |
| --- | --- | --- | --- | --- |
| Batches of 1,024 in arrival order | 1,256 | 3,462 | 772 | 1,135 |
| Whole commits, sorted by key | 1,305 | 3,309 | 736 | 1,201 |
| `mmap_size` of 2 GB | 1,161 | 2,956 | 611 | 1,294 |
| A page cache of 256 MiB instead of 64 | | 2,668 | | 1,151 |

None was kept. Sorting was expected to help, but a commit hardly visits a leaf twice. A memory map turns an I/O error into
a crash, and the larger cache is too much for a phone. One shared column layout instead of a hash map per decoded insert
was kept: 840 to 710 ms over six rounds.

A B-tree search took about 3 microseconds under that load. An update needs five: the key index, and twice each the
row and its metadata. Plain SQLite needs two.

For one-row commits from a member, signatures are 63% of the CPU time before the flush, the merge 18% and the log's
append 8%. So batching merges across commits could gain little, and was not built. Only a host's runs are verified by
their last entry.

## Result

The [figures](../docs/sql-performance.md) are from a4f965c for 2,000 rows and d8acbec for 1,000,000. Sixteen writers and
bulk remote changes to a small table now meet their targets. Two misses remain.

- **One-row commit at 2,000 rows, 1.55-1.58.** DunDB adds 120-145 microseconds at either size, so the ratio depends on the
  reference: with 1,000,000 rows it is 1.45-1.47. This is not a roofline. The profile is flat; the largest untried item is
  the metadata's page, and buffering it would only move its cost from the median to every hundredth commit.
- **Remote changes at 1,000,000 rows.** Plain SQLite alone reaches 67,000 to 105,000 rows per second, so the target leaves
  nothing for transfer, versions and the log. DunDB is at 41% of that bound for updates and 66% for inserts.

A commit of 10,000 inserts into the small table went from 1.59 to 1.99, and the signed log, whose code is unchanged, from
1.18 to 1.60. That points to the machine or the order of operations, but the cause was not isolated.

## After the row checksums

98b3b9e against 9de77db, three alternating runs of `--rows 2000 --rounds 2` on eight idle cores, through the Java API. The
host delayed the first run of 98b3b9e by 8 s.

| Operation | 98b3b9e | 9de77db |
| --- | --- | --- |
| Query of 100 rows, ms | 0.169, 0.165, 0.189 | 0.165, 0.169, 0.167 |
| Commit of one update, ms | 0.58, 0.37, 0.35 | 0.46, 0.44, 0.40 |
| Commit of one insert, ms | 0.41, 0.41, 0.38 | 0.58, 0.48, 0.43 |
| 400 commits by 16 writers, ms | 55, 44, 58 | 56, 51, 81 |
| Commit of 10,000 inserts, ms | 272, 133, 139 | 150, 146, 150 |
| Commit of 10,000 updates, ms | 289, 156, 170 | 193, 199, 210 |
| Open and first write, ms | 15.7, 8.7, 10.6 | 11.0, 14.4, 12.7 |
| Remote one-row commits, 1,000 per second | 9.2, 11.1, 9.9 | 10.2, 9.9, 9.0 |
| Remote updates, Zipf | 80, 122, 118 | 107, 102, 95 |
| Remote updates, uniform | 89, 117, 123 | 100, 93, 99 |
| Remote inserts | 85, 122, 115 | 70, 81, 60 |

So by the medians, a single writer's commits are 8 to 18% slower, and remote updates 14%. An update now hashes its row twice, to verify and
to replace its [checksum](table-repair.md). Four changes were tried, each on top of the previous one. These are medians of thread CPU time in ms
for 10,000 updates, alternating in one JVM on shared cores, where 10% is noise.

| Variant | Local | Merged |
| --- | --- | --- |
| 98b3b9e | 205 | 167 |
| With checksums | 265 | 195 |
| Cache the author's hash; not kept | 287 | 195 |
| Take the highest version from the verified state | 231 | 209 |
| Report only the former values that change | 241 | 184 |
| Reuse the verified checksum in a merge | 225 | 181 |

9de77db has the last three. The gain is not established: before them, ba751ef took 21 and 23% longer than 98b3b9e for 10,000 updates in two runs.

**Remote inserts had another cause.** ba751ef still applied 97,000 and 99,000 per second, against 100,000 and 81,000
for 98b3b9e, and the merge alone takes the same CPU time as before, 97 ms against 101 for 10,000 rows. That points to the transfer or
the flushes of large commits.

## Recovering the speed of 0.1.0

It was both: see [a backlog of split commits](object-transfer.md#a-backlog-of-split-commits). The remote updates recovered
in the same step.

Alternating variants in one JVM showed nothing at a load of 25: the ranges were up to 60% wide. Sampled profiles did, because
each change removes specific frames. These are CPU samples of 2 ms, from one JVM per variant.

| Change | Frames | Before | After | Of all samples before |
| --- | --- | --- | --- | --- |
| A page cache of 64 MiB from 1,000 changed rows on | Page reads before the commit, in ten commits of 10,000 updates to 82,000 rows | 68 | Below the report's threshold | 1,108 |
| Then visiting the metadata by row number | Its lookups and writes in SQLite | 163 | 62 | 971 |
| Creating a change event only for a listener | That event, in 15,000 one-row commits | 59 | 0 | 1,546 |
| No streams over an empty set of detached items | The status after those commits | 62 | 21 | 1,546 |
| `forEach` instead of a copied entry set; not kept | That copy, in a merge of inserts | 13 | | 542 |
| Looking for lost values only in updated columns; not kept | That search, in a merge of updates | 69 | | 1,898 |

The last two could gain 2 to 4%, which no run could have shown. An app with a listener still pays for its events.

With all six, 10,000 inserts took 144 and 153 ms in the undisturbed runs, against 134 for 98b3b9e, and 10,000 updates 188 and 181 against 155.
So a large local commit also got the merge's background checkpoint. That moves work instead of removing it. Inserts then took 134 and
142 ms, and updates gained nothing; those are runs on different machines, so its own gain is not established.

98b3b9e against 37a48215, alternating on eight cores. The host was busy: the first run of each exceeded its timeout of 110 s, and plain
SQLite shows the disturbance of the next. The last figure for 98b3b9e is the only undisturbed one of the series before.

| Operation | 98b3b9e | 37a48215 |
| --- | --- | --- |
| Plain SQLite's commit of one update, ms | 0.29, 0.20, 0.22 | 0.23, 0.23 |
| Commit of one update | 0.46, 0.39, 0.38 | 0.39, 0.42 |
| The same through JDBC | 0.47, 0.36, 0.37 | 0.40, 0.42 |
| Commit of 10,000 inserts | 153, 143, 134 | 134, 142 |
| The same through JDBC | 158, 140, 137 | 155, 163 |
| Commit of 10,000 updates | 206, 180, 155 | 185, 187 |
| Open and first write | 14.1, 9.7, 9.5 | 11.3, 13.0 |
| Remote updates, Zipf, 1,000 per second | 123, 102, 120 | 114, 112 |
| Remote updates, uniform | 130, 97, 113 | 114, 112 |
| Remote inserts | 88, 105, 113 | 108, 100 |

Remote changes are back within the noise. Three differences remain.

- **Updates take about 5 to 15% longer.** Each reports its former values, and decodes and hashes its row once more. The rest of the profile is flat.
- **Opening takes 2 to 3 ms longer.** Of 63 additional samples in 100 opens, 29 load the catalog, mostly its history of migrations, and 16 open connections.
- **10,000 inserts through JDBC take about 15% longer.** That path was not profiled.
