# Transactions and callbacks in the client

## Problem

A group is a single-threaded state machine, and an acknowledgement needs an fsync. The app calls from
many threads, JDBC keeps a transaction open between calls, and the simulator must run the same write
path on one thread in virtual time.

## Where a transaction runs

| Option | Assessment |
| --- | --- |
| Send the body to the group's executor | Not built. It adds two thread switches to each commit, app code that blocks takes a shared worker from other groups, and JDBC would need a parked worker for each open transaction. |
| The caller's thread takes ownership of the executor | Chosen. An uncontended commit has no thread switch, and exceptions keep their stack. |

Ownership is not reentrant, so `group.execute` inside `runTransaction` would deadlock. `GroupLock`
remembers the owner and throws instead.

## Group commit

A writer that finds other threads waiting leaves the flush to the last of them, and waits for its
outcome. The plan included a counter to bound a batch. It proved unnecessary: `Replica.whenFlushed`
queues a flush task behind the waiting threads, and each thread has at most one write in a batch.
A timer that collects writers was rejected because it delays a single writer, the usual case on a phone.

Sharing one SQLite transaction has two consequences:

- A transaction that changed nothing, or that repeats an idempotency key, must wait for the flush too.
  It may have read a commit that is not yet on disk.
- When SQLite rolls the whole transaction back, the rows of other writers and of remote commits go
  with it. The replica then discards its unflushed log, and every writer of the batch fails.

`GroupCommitTest` checks the shared flush and the shared failure.

### Sixteen writers

Group commit alone gave no more commits per second than plain SQLite (0.90-0.99 of its time, at 67519f7): a commit
took 310 microseconds although it shared its fsync. The same commit takes about 100 on one thread and tmpfs. Each
writer has to wake the next, which then starts on a cold core.

So the choice above was right only without contention. `execute`, `executeBatch` and JDBC's auto-commit contain no
app code. If they find the executor owned, they now queue as tasks, and one worker runs them in a row.
`runTransaction` must stay on its caller's thread; the benchmark's `transaction` column shows the old design beside
the new one. Spinning for the handover was not built: it costs a phone a core, and keeps the cold caches.

## Savepoints

A savepoint could flush the pending rows into the payload, as a schema change does. But rows before and after it
would get different versions, and two concurrent transactions could then each win a part. Instead the transaction
keeps its events as a list and folds them at the end, so a rollback truncates the list.

## Listeners

A queue for each listener grows without limit behind a slow one, and a fixed pool lets a few blocked
listeners starve the rest. So each listener has one pending event, into which later ones are merged,
on a pool that grows on demand. The app's executor is called from that pool and never from the
group's: with `Runnable::run` as the executor, a blocked listener would otherwise stop replication.

A live query runs again when a changed table's name, or any view's name, occurs in its text, and
reports only a different result. sqlite-jdbc has no authorizer callback that would list the tables
exactly, and the output of `EXPLAIN` is not a stable interface. The text test can cause a needless
query, but no missed one.

## JDBC

The JDBC interfaces have over 500 methods, and JDBI and jOOQ use a small part of them.

| Option | Assessment |
| --- | --- |
| Implement the interfaces | Not built: thousands of lines that only throw. |
| Wrap sqlite-jdbc's objects | Not built: any method that is passed through bypasses change capture and the statement filter. |
| A proxy that calls the method with the same signature on a plain class | Chosen. Only supported behavior is written. It costs a reflective call per method, the compiler does not check the signatures, and R8 needs a keep rule. |

## Faults found

- Importing rows one by one failed on a table that refers to itself, and no order of tables or rows
  fits a cycle. An import now skips reference checks, and orphans in the source appear as conflicts.
- A merge of concurrent table definitions can leave NULL in a NOT NULL column, which a plain SQLite
  file cannot hold. The export drops that one constraint.
- The first run of `rig bench sql` had not finished after six minutes. All six stack samples were in the
  `RELEASE` of a per-statement savepoint, whose in-memory journal made a large transaction quadratic.
