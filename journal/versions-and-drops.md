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
100 kB would have written 10 GB. Each use of a long counter now counts toward the commit's value limit. A
malicious writer can still send a counter so long that its row cannot be edited within the limits; no wrong
clock can.

## DROP TABLE

**Problem.** A drop must hide only what its author had seen, but the tables never see log frontiers.

| Option | Payload | Drawback |
| --- | --- | --- |
| The greatest timestamp per author and salt, stored in the catalog | Constant in rows | Dropped values must be kept: purging them makes the result depend on arrival order. Every later joiner downloads them. |
| **A tombstone for each row, at that row's own highest version** | A key and a version per row | A table with more than 100,000 rows must first be emptied in several commits. |

Tombstones need no new merge rule, and remove the values from snapshots. A concurrent update, or an older
concurrent insert with the same key, loses as it would to a DELETE, and its author gets a conflict.
