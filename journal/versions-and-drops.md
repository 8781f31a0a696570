# Versions and dropped tables

These choices were made by reasoning; the rejected options were not built.

## What identifies a version

**Problem.** Every row stores at least one version, on disk and in the snapshot that a joiner downloads.

| Option | Bytes that cannot be compressed, per version | Drawback |
| --- | --- | --- |
| Timestamp and log entry id | 32 for the hash | The hash covers the payload, so rows would need a second write. |
| Timestamp, author, random number per commit | 4 to 8 | Still a large share of a small row. |
| **Timestamp, author, salt drawn once per open** | Almost none | Cloned disks collide with probability 2^-32 per equal timestamp. |

Equal versions are ordered by content, so even a collision, or an author that reuses a version, converges.
`InvalidCommitTest` applies mutated copies of the same commits in opposite orders to check that.

A timestamp is raised only above the rows that its commit changes. A device-wide logical clock would spread one
phone's wrong year to every later write of the group.

## The maximum timestamp

An edit must beat what its author saw, also at timestamp 2^63 - 1. Refusing implausible timestamps would make
validity depend on the receiver's clock. A wider integer only moves the maximum. So an unbounded counter
continues at the maximum.

That opened another hole: a payload names a version once, and each of 100,000 rows stores it. A counter of
100 kB would have written 10 GB. Counting each use toward the commit's value limit closed it, but a modified
writer could still send the longest counter that fits, and nobody could edit that row again.

No encoding fixes this. If order and validity depend on a message's bytes alone, and messages have a maximum
size, there is a greatest version, and an attacker can send it. So validity must depend on something that only
grows and that an honest edit can raise.

| Bound on the counter | Drawback |
| --- | --- |
| A function of the receiver's clock | The honest edit would have to wait for that clock. |
| The author's own sequence | An editor with a short chain must pad it to the attacker's length. |
| The generation of the content key | An edit may need a key rotation, and generations need their own validation. |
| One above the highest counter held | Needs a queue of early commits inside the tables and inside snapshots. |
| **2^20 per commit in the receiver's log** | Needs the log's count. |

By causal closure a receiver has at least the commits that the author had, and the edit itself adds one. So an
honest commit never waits. Refusing an early commit would diverge, because a device with a longer log accepts
it; it waits instead, in the queue that already holds commits without a key. A device builds no snapshot
meanwhile, which a modified writer could already cause with an unknown key. A snapshot is checked against its
own frontier.

## DROP TABLE

**Problem.** A drop must hide only what its author had seen, but the tables never see log frontiers.

| Option | Payload | Drawback |
| --- | --- | --- |
| The greatest timestamp per author and salt, stored in the catalog | Constant in rows | Dropped values must be kept: purging them makes the result depend on arrival order. Every later joiner downloads them. |
| **A tombstone for each row, at that row's own highest version** | A key and a version per row | The tombstones of a large table exceed a commit. |

Tombstones need no new merge rule, and remove the values from snapshots. A concurrent update, or an older
concurrent insert with the same key, loses as it would to a DELETE, and its author gets a conflict.

For a large table the tombstones now follow in further commits, all under one local fsync. Sending them first
would show peers a shrinking table. So the first commit hides the table, together with the rest of its
transaction, and the last one reveals any concurrent rows. If the admin's device is destroyed in between, those
rows stay hidden. DELETE has no such cover, so it keeps the limit of a transaction.
