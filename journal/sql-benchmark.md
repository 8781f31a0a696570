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
