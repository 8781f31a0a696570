# Row state storage

**Problem.** A merge needs versions, tombstones and some invisible values for each row. Queries must run at
SQLite's speed, `SELECT *` must show only the app's columns, and a joiner writes every row before its first
write is acknowledged.

| Layout | B-tree writes per new row | Verdict |
| --- | --- | --- |
| One metadata row per cell | 1 + columns | Multiplies the joiner's work. Not built. |
| The whole state in a side table, and a copy in the app's table | 2 | Stores every value twice. Not built. |
| A metadata column, hidden by a view | 1 | Every write must be rewritten, because a view cannot be the target of an upsert; tombstones still need a side table. Not built. |
| **Visible values in the app's table, the rest in one record** | 2 | Chosen. Statements run unchanged. |

The record of a row that was only inserted has 15 bytes plus one per column. It holds a value only if the
app's table cannot: the value is hidden, its column has not arrived, or the column's affinity might convert it.
The last case keeps `'007'` intact when a concurrent INTEGER definition of its column wins for a while.

## Key order or arrival order

Tables were first `WITHOUT ROWID`, with the metadata in a second tree by key (until 9696c71). Unordered queries were
equal on all devices, and a snapshot scanned both trees side by side. A probe on tmpfs had shown only 6.8 instead of
5.1 microseconds per insert. It hid the real price: with random keys, a large commit changes a page per row in two
wide trees, where plain SQLite appends its rows and changes only a narrow index. On a disk, 10,000 inserts took
3.2-3.5 times as long as in plain SQLite.

Now the app's table is a rowid table, and the metadata is keyed by rowid, so both append. That took the ratio to
1.2-1.3 ([runs](sql-benchmark.md)), and the metadata no longer repeats the key. The costs:

- An unordered query returns arrival order, which differs between devices.
- Tombstones have no rowid, so they have their own tree, and an insert must look there too.
- A snapshot's scan in key order reads the table and the metadata at random.
- SQL can name a rowid. `rowid` and `_rowid_` are refused. `oid` is a plausible column name, so only writes to it are.

A single INTEGER key keeps `WITHOUT ROWID` and serves as the row number. As an alias of the rowid it would be assigned
in sequence when NULL, and `DEFAULT (random())` would be ignored.

Not built: run-length records for plain inserts, and blocks of 16 rows per metadata record. After the change, writing
metadata is 7% of a remote insert's merge, which is all that either could save.

## What the randomized tests found

`FoldPropertyTest` compares each device, after every step, with a sequential fold of the commits that it holds.
`SchemaConvergenceTest` lets devices disagree on keys, types, defaults and drops. Both shuffle and duplicate
commits, and use clocks at 1970, a year ahead and at the maximum.

They failed on 9 and 8 of 20 seeds, for one reason. A value that arrives before its ADD COLUMN waits in the
metadata, and the fast path of ADD COLUMN, which writes no row, left it there. Six example tests had passed.
Rebuilding the table at every ADD COLUMN would fix it at the cost of rewriting every row. Instead SQLite
searches the metadata for the encoded column name, and the table is rebuilt only if a value is waiting.

## Memory

The largest allowed commit (100,000 rows, 1,000,000 values, 27 MB) ran out of a 256 MiB heap, because all row
states stayed in memory until the payload was compressed. The encoder now takes one row at a time. The decoder
must validate a whole payload before it applies any of it, so above 200,000 values it decodes twice instead of
keeping the rows.
