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
meanwhile, [until the author's removal](bugs/early-commit-blocks-snapshots.md). A snapshot is checked against its
own frontier.

## DROP TABLE

**Problem.** A drop must hide only what its author had seen, but the tables never see log frontiers.

| Option | Payload | Drawback |
| --- | --- | --- |
| The greatest timestamp per author and salt, stored in the catalog | Constant in rows | Dropped values must be kept: purging them makes the result depend on arrival order. Every later joiner downloads them. |
| A tombstone for each row, at that row's own highest version (until c400d29) | A key and a version per row | Cannot be undone. The tombstones of a large table exceed a commit. |
| Those tombstones, and a restoring commit after a void drop | The same | Someone must still hold the rows, and every holder would send them. |
| **A mark on each row, which hides it only while the drop is in effect** | A key and 4 bytes per version | The rows stay in snapshots for 30 days. |

Tombstones needed no new merge rule, but had two faults with one cause: they acted whether or not the drop did.

- A demotion that voided the drop brought the table back empty.
- For a large table, a first commit hid everything and the last one revealed the concurrent rows. If the admin's device
  was lost in between, those stayed hidden.

A mark is an ordinary cell in a reserved column, so the merge, the row metadata and the snapshot format are unchanged.
It is inert without its drop. So the marks of a large table go first and the drop last: if the transfer ends early, no
peer has seen a drop. A void drop moves the rows back. The mark lists the versions that the admin saw, so the conflict of
a concurrent update follows from the row's state alone, also in a snapshot.

Replication voids a merged drop and authorizes it again within one store transaction. Rows therefore move only before
a commit or a local statement, not at each change of the catalog.

Keeping the rows forever would slow every later join, because RENAME is refused and apps migrate by copy and drop. After
30 days, the period of a [group deletion](group-deletion.md), an admin deletes them with ordinary tombstones. It does so
only while caught up: a demoted phone that was switched off for a month must first learn of its demotion. A partition
that outlasts those 30 days, with an admin and a peer on the drop's side, still ends with an empty table.
[Two clocks](retention-clock.md) measure those days.
