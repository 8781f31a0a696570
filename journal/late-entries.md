# Commits that arrive after their author's removal

## Problem

A machine cannot tell whether a removed device wrote a commit before or after it learned of the removal. Undoing
commits would break convergence, and accepting all of them would make removal meaningless.

## Vouching

A host or writer that forwards such a commit vouches for it. The connection is authenticated, and a writer could write the
same rows itself. Only a writer behind a reader needs a [signed receipt](bugs/reader-cannot-deliver-vouched-commit.md).

## What a refusal does

| Option | Result |
| --- | --- |
| Close the stream (first version) | A demoted writer with one unsent commit reconnects every 5 s and never stays in sync. Its departure is never delivered. An admin past the quota cannot remove the member that filled it. |
| The sender filters its own log | It cannot know whether another writer has vouched in the meantime. |
| Skip the commit, keep the session, confirm nothing further | Chosen. Control records and other authors' commits flow in both directions. The unconfirmed position makes the next session offer the commit again, so a promotion or a new invitation needs no extra state. |

Skipping gives up causal closure for that commit. Merging is commutative, so the other rows are still right, provided that
[their definitions arrive](#a-refused-definition).

Past the quota, 0.1.0 refused an invitation by closing the stream, because a joiner must get everything that its inviter
had. That blocked every later record, the one that raises the quota included, and the device uploaded its backlog every
5 s. A host now stores the invitation, and parks its joiners until it has the commits that the invitation counts.
Stopping the sender at the first refusal would still waste one flow-control window, 8 MiB, per reconnect. So the host
announces the remaining quota, and the sender withholds what exceeds it: with 360 KB refused, a restarted device sends
under 20 KB in a minute (`QuotaTest`).

## A refused definition

In seed 702825, a former writer's commit created a table. A writer received it, inserted rows, and lost its disk. A reader then held
both commits, and its peers accepted only the second: the rows were stored, and no table showed them. An added or renamed column,
a renamed table and a rebuild had the same effect. Only the last option was built.

| Option | Assessment |
| --- | --- |
| Refuse the later commits too | Hides more acknowledged writes. |
| The writer signs a voucher | It may lose its disk before it learns of the removal. |
| Each commit names the tips that its author held, and so vouches for them | Restores causal closure. But the proof arrives after the commit that it covers, and hosts would need it in plaintext in every entry. Added later [for rows](bugs/lost-writer-vouched-for-nothing.md). |
| Each writer defines the table again | Needs no new format, but the catalog and every snapshot grow with authors times tables. |
| **A writer's first commit to a table repeats the table's schema changes, under their original authors** | Chosen. The catalog is a set, so only the log grows: by one definition per author, table and change. |

An author's commits are accepted as a prefix, so one repetition covers all later ones. A refused drop is not repeated,
and has no effect. An UPDATE of a row whose INSERT is refused would show nothing. Tips do not help a reader that has the INSERT only in its author's snapshot, which nobody can verify.
So at level 2 a device's first update of such a row repeats the row's state (`RemovedAuthorTest`). That costs the row's size once per row and device, and only in a group
with a reader and without a reachable host. Merging it only where the row is missing was rejected: two receivers that hold different prefixes of the author's commits would diverge.

## A reader that holds a refused commit

Rows cannot be unmerged, so the reader replays a log without that commit. The first design erased all commits, synced like
a restored disk, and replaced the tables once it had caught up with any host or writer. It needed three further rules, and
still had three faults:

| Found by | Fault |
| --- | --- |
| Seed 403750 | The reader caught up with a peer that was behind the refusing one, so accepted rows vanished for a while. |
| Seed 400894 | It was removed before it had synced again. Its rows were then the only copy, and damage to the file lost them. |
| `ReaderErasureTest` | To avoid a loop, it erased once per refused entry. A writer sent that entry again and went away, and the reader kept the row for good. |

Both seeds had `UNKNOWN_FORMATS`, which was the first suspect and had no part in them.

Now the reader truncates its log before the first refused item, and [reattaches](corrupt-records.md) all other items at once,
so it needs no download and no proof that a peer holds them. A refused snapshot stays stored until peers have sent the
commits of present writers in it. The tables are replaced only when the log has no gap and every item is readable; until
then the reader is not caught up. It keeps a refused commit for as long as a connected host or writer holds it, which
ends the loop without a stored list.

## A drop by a former admin

A demoted admin is still a writer, so it vouched for its own admin commits and could drop tables forever. A snapshot
was a second route, open to any writer. Only the last option was built.

| Option | Assessment |
| --- | --- |
| Refuse the commit, like a former writer's | An honest admin that dropped a table offline would have every later commit acknowledged and never replicated. |
| Skip the commit where the demotion is known | A stale device has applied it, so replicas differ. |
| The demotion names the last valid commit, and devices rebuild | A joiner may hold the drop only inside a snapshot, without the values that it removed. |
| A drop has effect only while a valid control record names its hash | Chosen. The catalog is a pure function of schema changes and control records, whatever route a change took. A demotion voids unseen records already. |

A void DROP TABLE at first left the table empty; it now [restores the rows](versions-and-drops.md#drop-table).
The hashes in
the record are encrypted: a version has only 32 random bits, so a host could otherwise confirm a guessed table name.

## Other routes for a demoted member

| Route | Result |
| --- | --- |
| A reader sends a commit or a snapshot | Already refused |
| It stages one control record while it is a writer, and offers the snapshot later | Was checked against the membership at staging. The staged copy now follows the log. |
| It joins again with a new key and the invitation that it first redeemed | Restored its role, with an unmodified client. A demotion now revokes that invitation. |
