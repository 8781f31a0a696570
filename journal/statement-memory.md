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

This bounds one statement, not their sum, and not the memory of the SQL compiler. Only a SQLite build with memory
statistics would give a limit for the process.
