# The operator's orders, and the list of groups

## Problem

A group filled its quota and stalled, and nothing showed it. Only its admin's phone could apply a new quota, and nothing could block or delete a group. The goals: the 100 largest of 1M groups in
under 5 s, an order in effect within 5 s with no device online, no further write in a commit's batch, and a host that can still return to 42a1f311.

## Where an order lives

| Option | Verdict |
| --- | --- |
| A control record in the group's log | It would travel with the group. But 42a1f311 stops admitting after an unknown action, and a deleted group has no log left. Not built. |
| A record in the group's store, covered by its digest | Repair would spread it, but the digest would differ from a 42a1f311 owner's for good. Copies, tails and handovers would each have to carry it. Not built. |
| Part of the signed host list | One mechanism fewer, but each order would rebuild every host's digest index, and every device would receive all orders. Not built. |
| **Every host stores all orders** | Chosen. Orders are few and 150 bytes each, so ownership, refills and drains need no code. The poll that each pair of hosts has open carries an 8-byte sum. |

Quota and access are separate registers. With one, a `set-quota` that had missed a block on an unreachable host would have lifted it. A deletion is final: after a revival, a stale
device would refill empty hosts that have lost the removals and the uses of invitations.

A drained host was the hard case. It is in no list, so the owners took its handover of a blocked group for a device, and it never learned of a deletion. It now proves itself by the last list that named it.

An order closes the group's device streams, also for a quota. The next dial then gets the refusal or the new remainder by the existing messages, so devices of 42a1f311 need nothing.
The head record names the ordered quota from which it was derived, and is invalid under another.

A test showed a wrong answer: after a deletion, an idle device still reported `replicated`, so `forget` would have erased the last copy. The refusal now voids the hosts' confirmations. That was first kept
in memory, so a device that restarted offline reported `replicated` again; it is now in the `ProgressRecord`. A former member had the same gap, and now forgets such a group by the rule of a group without hosts.

## Where sizes live

| Option | Verdict |
| --- | --- |
| In the digest's value, which each commit writes anyway | Free, but 42a1f311 would take each group for damaged. |
| A second key in each commit's batch | Ruled out by the goal. |
| Read from each group when asked | About 50 µs each by estimate, so a minute for 1M. |
| A table on the heap | 110 MB for 2M groups, and lost at each restart. |
| **A note in memory per commit, written every 30 s** | Chosen. The record names its digest, and a background pass measures again what a crash or a rollback has left outdated. |

A list scans the records in 16 ranges, and keeps a bounded tree. Copies differ, so the command asks all hosts for the candidates of each page before it orders them. Otherwise a lagging copy would list a busy group as idle.

## Measurements

Three hosts of two cores each, and the command on two more; the machine's other 24 cores had a load of about 30, and the eight lost 0.11 s to steal in all. Each host has the same 1M groups of one commit, imported offline,
with Pareto sizes from 128 bytes to 120 KB; the files were in the page cache. Times include the start of the command's JVM, about 0.6 s.

| Command | Seconds |
| --- | --- |
| The 100 largest; checked against the generated sizes | 1.97, 2.00, 1.69 |
| The second page; the idlest; the fullest | 1.77; 1.71; 1.60 |
| `block`, `set-quota`, `unblock`, until all three hosts have stored and applied it; three times each | 0.67-0.93 |
| `block` with one host paused: until the others apply it; until the command ends | 1.65; 6.7 |
| That host, from its resumption until it applies the order | 0.05 |
| `list` with one host paused | 5.7, of which 5 are its timeout |

`--limit 10000` failed at first, and called all hosts unreachable: its 20,000 ids exceeded the 512 KiB of a stream's first message. A call now has at most 4,096.

## Not done

- A restarted host serves a group that was blocked meanwhile until its first poll returns. The other owners refuse the group's devices, but accept that host's appends.
- Relays know no orders, so the members of a blocked group still use them.
- The simulator gives no orders; `OrderExchangeTest` runs production hosts in virtual time.
- `BYTES` omits the founding record, the snapshot that serves joins and all indexes, as the quota does.
