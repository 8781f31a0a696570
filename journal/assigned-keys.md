# Assigned integer keys

## Problem

Of 19 databases of real apps, 11 used AUTOINCREMENT, 8 omitted an INTEGER PRIMARY KEY in their inserts, and 5 had a table
without a key. All were refused, because SQLite's `max + 1` gives two offline devices the same key.

## Layout

These probabilities are computed, not measured. "Steady" is two devices that each insert one row a second for a year.
"Burst" is two devices that each insert 100,000 rows in the same second.

| 63 bits | Steady | Burst | Order between devices |
| --- | --- | --- | --- |
| All random | 2 * 10^-4 | 2 * 10^-9 | None, so `ORDER BY id` breaks |
| Millisecond, and 22 random bits per millisecond | 7 * 10^-3 | 5 * 10^-2 | 1 ms |
| Second, and 32 random bits per second | 7 * 10^-3 | 5 * 10^-5 | 1 s |
| **Second, and a 32-bit offset per open** | 2 * 10^-10 per pair of opens | 5 * 10^-5 | 2 s |

A device number would never collide, except on cloned disks, where it always would. 53 bits would fit a JavaScript number,
and multiply each figure by 1,024.

## A slot per device

The offset's high 6 bits are now a slot. A device takes the first one, from that of its id, that no earlier admission has. An offline member thus keeps its slot while others join.
The chances are computed, as multiples of the table's last row.

| Slot | Admitted in turn | Admitted concurrently | Copies with one id |
| --- | --- | --- | --- |
| None | 1 | 1 | 1 |
| The device's index, in 10 bits (`key_slot_per_device`) | 0 | 2,000 | 2,000 |
| A part of the range that shrinks as devices join (not built) | 1 while the member is offline, then 0 | 1 | The device count |
| **6 bits from the id, with probing** | 0 for the first 64 | 1, or up to 2 in their first opens | 128 |

A device's own opens share its slot, and two of them can assign keys in one second. So the offset is stored once per open, and the next open moves it by a quarter to three quarters of the slot.
A copy that takes a new id also takes a new slot. Before, a clone of a running process kept its original's offset, and collided in every second in which both inserted.

## Getting the key into the row

Only the last option was built; the others fail by reasoning.

| Option | Result |
| --- | --- |
| A DEFAULT | Room passes NULL explicitly. |
| `NOT NULL ON CONFLICT REPLACE DEFAULT` | OR IGNORE overrides it, and would silently skip the row. |
| Raise `sqlite_sequence` | SQLite still takes `max + 1` once a peer's clock is ahead. |
| A trigger that inserts another row | Breaks RETURNING and the row count. |
| **Rewrite the INSERT** | The table can then be a rowid table, so `rowid` and the hidden key are SQLite's own. The text is cached. |

## Real schemas

With this, [UNIQUE](unique-keys.md) and [triggers](triggers.md), 15 of 16 public schemas import unchanged, accept 139
generated inserts, give a joiner equal rows, and export. They are those of Anki, Atuin, buku, Chinook, DAVx5, Feeder,
FreshRSS, Ivy Wallet, Memos, NewPipe, ntfy, Quillpad, Roundcube, sabre/dav and Tusky. Shiori stores rows in an FTS5
table, and is refused.

There was one insert per table, except for two that SQLite itself rejected. The first run passed 13: sabre/dav has a string
in a column type, which is now accepted, and the generator had put a FreshRSS child before its parent.

## Cost for other schemas

Thread CPU time in microseconds, in the tables module on tmpfs, for a table of three columns with explicit keys. Each figure
is the best of 20 rounds of 4,000 one-row commits in one JVM, on a loaded machine. Joins were not measured.

| Key | Step | Before, three JVMs | After |
| --- | --- | --- | --- |
| TEXT | Commit | 41.3, 37.4, 36.9 | 39.6, 42.6, 39.4 |
| TEXT | Merge | 10.1, 9.3, 9.2 | 9.9, 9.5, 9.5 |
| INTEGER | Commit | 36.9, 32.9, 35.1 | 33.3, 31.7, 36.7 |
| INTEGER | Merge | 7.7, 7.4, 7.5 | 7.3, 7.3, 7.4 |
