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

## Result

At 3eb1327 ([figures](../docs/sql-performance.md)), large commits and opening meet their targets, and queries do
within noise: the Java and transaction columns run the same query code, and differ by a tenth. Three targets are missed.

- **One-row commit, 1.57-1.77.** The signed log alone takes 1.23-1.31. That leaves about 50 microseconds for capture,
  row versions and the log's index, which take about 100. So this is not yet the roofline: the first two options above
  would together just reach the target.
- **Sixteen writers, 1.7-1.9 times the commits per second.** A batch holds 14 commits on average, and one thread spends
  160-210 microseconds on each. Signing on another core is not possible, because each entry names the previous one's id.
- **Remote changes.** Plain SQLite inserts 113,000 local rows per second into the small table and 32,000 into the large
  one, and updates 59,000. So the target is above SQLite's own rate for the large table and for updates, while inserts
  into the small one have about a quarter left to gain. One-row commits are bound by their signatures (8,200 per second
  on one core), because only a host's runs are verified by their last entry.
