# Keeping deleted values from later members

## Problem

After ten rows of 200 KB were inserted and deleted, a new member downloaded all of them. The snapshot was older than the
delete, which was too small to cause a new one. A small group had no snapshot at all, and sent its whole log.

## Which snapshot an invitation needs

These options were compared on paper.

| Option | Verdict |
| --- | --- |
| A new snapshot for every invitation | Each invitation would cost a build and an upload of the whole group. |
| The invitation names one snapshot | `createInvitation` would wait for the build, and a donor could not use its own or a newer one. |
| A minimum snapshot weight | A heavier concurrent snapshot can lack the delete. |
| **The invitation names commits, by author and sequence** | Chosen. Each donor checks its own snapshot's frontier, so a host needs no key, and nothing is built if a regular snapshot suffices. |

The commits are the inviter's log up to its latest overwrite. Naming only the overwriting commit would not do: the value
that lost can be in another author's commit. The record stores only the differences from `commit_sequences`.

## Finding the latest overwrite

| Option | Result |
| --- | --- |
| Decode the log backward at invitation time | On paper: slow for a long log of inserts, and blind to an insert that loses to a concurrent one. |
| A counter in the tables, and a position that is saved lazily with the log's end | Built first. After any crash the whole log counted as overwritten, so a group with only inserts needed a snapshot. `LostRecordTest` showed that. |
| **The same, but the first overwrite marks the record as outdated in its own commit** | Chosen. A series of overwrites writes one mark until the next lazy save. |

A [table rebuild](table-repair.md) replays the log outside of the commit loop, and did not save the position. If it was the
first to apply an overwrite, such as one that had waited for an upgrade, the next invitation required no snapshot, and its joiner
received the deleted values (seeds 2072318 and 2078734). A rebuild that applies any overwrite now extends the position to the log's end.

## The cost

A host used to admit with every member offline as soon as it had the invitation. Now it may need an upload first. Holding
back the host's confirmation would have delayed `replicated` for all later commits, so the host sends a separate flag,
which only an admin's group status waits for. If the inviter leaves earlier, the join waits for any writer.

`DeletedValuesTest` redeems an invitation in the instant of its creation, at 50 ms of delay in virtual time, where a
build takes no time. The join ends within 400 ms, against 200 ms once the snapshot is there.

## Getting the snapshot to the hosts

Eight of 8,250 simulator seeds ended with a host that never got it.

| Seeds | Cause | Change |
| --- | --- | --- |
| 401012, 405306, 405664, 406252, 406825, 407145 | A host offers a snapshot once. The receiver declined it while another session was downloading it, and that download had stopped: its session had closed, or had become passive and sent no chunks. | Both special cases were removed. Requested chunks flow on any session, and two downloads share their chunks. |
| 405859 | The host asked a writer that lacked a key, set no timer after its second request, and could pick the same writer again. | Writers report in each batch whether they can build. The host asks the able ones in rotation. |
| 404006 | The only writer's disk was erased between its invitation and the upload. | None; see the last section. |

Keeping a declined offer pending would have saved the duplicate chunks, but adds the kind of state that had failed.

## A device that has no valid snapshot

After an invalid snapshot a joiner asked for the log, and a member that had lost its log got it from any host or reader. Their
tables then showed the deleted values. A linked device had no requirement at all. The rule now sits in the log sender of every
machine, for every device of the member: no such commit leaves before the peer holds a snapshot that meets the requirement.
The peer names the snapshots that it found invalid, and a host then asks for another. Such builds gain no weight and are 10 s
apart, which bounds the cost of a false report. In seed 706567, a reader without a snapshot kept waiting after its peer had got one
elsewhere; a device now tells the peers that it waits for about each new snapshot.

## Peers that missed the deletion

A member cannot prove that a stale peer's tip is inside its snapshot, so that peer sent it the old commits after all.

| Option | Verdict |
| --- | --- |
| Skip them by their sequence | Loses the writes of a restored device. |
| Send them without payloads | Needs the same proof. |
| List every covered id in the snapshot | Exact for all peers. At 8 bytes per entry and 3-10 entries per row of 50 bytes, a join grows by 50-160%. |
| The peer merges first, and answers with a snapshot | Built first, and still the fallback. It costs a build and a whole transfer, and a reader cannot sign one. |
| Compare the digests after the merge | On paper: fails as soon as the peer holds one later commit. |
| **The peer merges first, and looks for changes that only the old commits supply** | Chosen for devices. If there is none, it records the old tips as ancestors of the snapshot's. It reads the snapshot and the tables once, on the group's executor. |
| **Ask a machine that holds the entries in between** | Chosen for hosts. Before, a host that had once received a snapshot ahead of its commits sent its older commits to every later joiner. |

The comparison also skips a restored device's commit whose changes are all overwritten. That loses nothing, but its successor
then reached peers as a gap in the chain, which they refused for good. They now accept a missing parent whose sequence they
have passed (`readerForwardsTheBranchOfAClone`).

## Files

`secure_delete` zeroes freed content in the new version of a page, but older frames of the WAL keep it. A truncating
checkpoint removes those. It runs on the writing connection, whose open read transaction would block any other, and at
most every 10 s, because a growing WAL syncs more slowly than a reused one.

## What no rule can provide

**A stale host.** A host holds an author's commits 1-5, and reaches only a member whose snapshot ends at 9. In run 1, commit 5 is
an ancestor of 9 and holds a deleted value. In run 2, the author wrote 5, was restored to 3, and went on to 9, so the host has
the last copy of 5. The host cannot read, and the member has no id below 9, so both see the same in both runs. Run 2 loses an
acknowledged write unless the host sends the commit; so it sends it in run 1 too. The member's tombstone keeps the value out of
its tables. A device that cannot read its whole log is in the host's position. A reader that finds a real second branch, or holds
a second snapshot, could in principle select single commits; it sends the whole branch.

**A wrong snapshot with a valid signature.** Two devices show different rows for the same commits. Either writer's snapshot can be
the wrong one, and a third snapshot has no more authority. Only the signed commits decide, so the
[repair](table-repair.md#a-device-that-must-not-read-the-commits) waits for a writer that may read them.

**No writer is left.** A host has an invitation but no valid snapshot. It cannot tell a writer that is offline from one that is
gone, and sending the log would deliver the deleted values. So the join waits, and says so. The inviter's `replicated` stays false
until the snapshot is stored, and a recovery key requires none. Uploading the snapshot before the invitation would only rename the
wait, and would delay every later write and removal. The simulator had required such a join to end, and now does so only while a writer remains.

## What remains

DROP COLUMN deletes no value: old app versions still read the column, and a snapshot can be the last copy of its commits. Omitting
those values would lose them, and give a joiner other digests than its peers.

The commits stay in the log, under keys that every member holds; see the [threat model](../docs/threat-model.md). Only
erasing their payloads ends that. Sequences also cannot tell two branches of a cloned device apart.
