# Repair and rebalancing without a master

**Problem.** A host synced a group only while a device used it. Most groups are dormant, so an erased host
stayed empty, and a second lost disk would have left one copy.

## Finding differences

Only the chosen design was built. The figures for the others are arithmetic for 30 hosts with 100,000 groups each.

| Option | Cost per host and round | Verdict |
| --- | --- | --- |
| Open a session for every group | 100,000 loads and 200,000 sessions | No |
| Each host pulls summaries from each peer | The index is scanned 29 times: 87 million rendezvous hashes | No |
| A Merkle tree per pair of hosts | Few bytes, but every commit updates two trees, and a new list rebuilds all | Not worth 10 MB |
| Each host pushes summaries from one scan | 3 million hashes, about 10 MB | Chosen |

The digest is the value of the group's index key and is written in the commit's own batch, so it needs no
fsync and no loaded group. The *receiver* queues the differences and asks for each group. That lets the erased
host report its own backlog and set the pace while it serves joins.

Groups move through the ordinary sync session, not as copied RocksDB ranges. A copy would be faster, but a log
holds positions, cursors and votes of one machine, and a copy would spread corruption unverified.

Two hosts can hold the same entries with different tips, if one has some of them only inside a snapshot. Such a
group is synced again, with nothing to send, every five minutes. For that reason a repair ends on the peer's
*confirmation*, never on equal digests.

## Dropping a group

Equal digests cannot permit the erasure either: under writes the new owners are always ahead. The former host
erases after all three owners have confirmed its log, and only if no device had a stream meanwhile.

The existing one-shot host sync could not do this. It ended when the *dialer* had caught up, which against an
empty host is at once, and it did not wait for the snapshot. `HostSync` waits for both.

An erasure also loses the host's votes on limited invitations, so it counts as a restart of that group.

## Old addresses

A former host answers a join with the present owners. An old device uploads its log there, receives the new
list as a control record and moves on, and the host hands the group over again. That needs no table of moved
groups, but it needs one of the three old addresses to answer. Dialing the rest of the founding record's list
would lift that limit for members, though not for invitations; it is not built.

A group that an admin moved to another fleet is never dropped, because only its records tell an offline member
where it went.
