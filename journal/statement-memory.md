# The memory of concurrent statements

**Problem.** Each limit held for one call, but concurrent queries of 5 MB rows exhausted a 256 MiB heap. And
`SELECT randomblob(1e7), ...` with 1,000 columns made SQLite allocate 10 GB before the first byte reached a check.

## Heap

| Option | Assessment |
| --- | --- |
| Fewer worker threads | Does not help the Java API, and a stalled HTTP client holds its row without a thread. |
| One large query at a time | A thread with two open cursors would deadlock. |
| Refuse at once when a budget is full | Turns a burst of valid queries into errors. |
| **Wait for a share of a byte budget; one holder may exceed it** | That holder never waits, so growing results cannot deadlock. |

Details that a budget alone did not solve:

- The driver has no `column_bytes`, so a value's size is known only after its copy. A semaphore limits the threads
  that copy at once, and a copy that does not fit is dropped before the wait.
- The HTTP server encoded a row as a whole, at up to six bytes per character. It now writes slices of 48 KiB.
- Workers that wait for memory could occupy the pool that the holders need to finish, so later chunks have their own.
- A live query kept its last result for comparison. It now keeps a hash.
- Transactions in different groups, and the tokens of long statements, are the same kind of fault and have a budget each.

## Native memory

`PRAGMA hard_heap_limit` was the obvious fix. With a limit of 10 MB, `randomblob(50000000)` succeeded: the driver is
built with `SQLITE_DEFAULT_MEMSTATUS=0`. The progress callback runs only at jumps, so it cannot stop a long column list.

What works is the limit on one value. `EXPLAIN` gives the number of registers that can hold a computed value, views
included, and the limit becomes 512 MiB divided by that number. Counting the statement's tokens would miss views. The
first version failed its test on a redefined view, because `EXPLAIN` does not check whether the schema has changed.

## Native memory of the process

That limit bounded one statement, but 256 cursors could hold 128 GiB. These options were compared by reasoning.

| Option | Drawback |
| --- | --- |
| A SQLite build with memory statistics | Our own native library for every platform. |
| Reserve each statement's worst case | A query with 32 expressions reserves 512 MiB to use 1 KB, so two open cursors block a third. |
| Give each statement half of what is free | With ten idle cursors, the write of a photo fails. |
| **Start with 4 MiB, and on `SQLITE_TOOBIG` run again with 8 times as much from a shared budget** | A statement with a large value runs up to four times. |

A write is undone by SQLite. A cursor that has delivered rows keeps its read transaction through a second statement, and
skips those rows. Two kinds of statements cannot do that:

- One that calls `random()`, `uuid()` or a date function could deliver other rows. It takes its worst case before its
  second row if that is free, and otherwise fails with `BUSY` only if it meets a large value.
- Of 14 functions tried under a limit of 1,000 bytes, 12 failed, but `printf` and `format` returned NULL. A small first
  allowance would have changed their results, so they reserve their worst case at once.

The SQL compiler and the page caches of temporary tables are bounded only by the length of a statement.

## Temporary files

For a table with triggers, SQLite copies the source of an INSERT into a temporary table before the first trigger runs. So
3.5 GB were refused only after 10 s. The source is now wrapped in a query that reports each row's size to a function,
which stops it at the transaction's limit.

A sort writes its file before it yields a row, so no wrapper sees it. The files are unlinked, and the driver has no VFS
hook. Polling the free disk space would blame a statement for other processes. The progress callback instead reads the
thread's write counter every 10 ms, which only Linux offers; elsewhere the time limit is the only bound.
