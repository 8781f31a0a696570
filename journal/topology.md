# Topology: a forest of upstreams with passive sessions

## Problem

Any machines that working links connect must converge, within 10 s of a heal at 900 ms, although
reachability is not transitive. A group has up to 40 active members, or 300 in a classroom.

## Options

Message counts are computed for 40 members and one commit.

| Option | Messages | Why not |
| --- | --- | --- |
| Push on a full mesh | 1,521 | After a long partition, each member also receives the backlog 20 times. |
| One upstream, and periodic digest comparison with the others | 39 | Polls in an idle group. Digests of equal contents differ when one side has a tip that a snapshot hides. A difference costs a dial and a sync, past the budget. |
| A spanning tree by root and distance | 39 | Counts to infinity when the root goes offline, which is routine for a phone. |
| **One upstream, and passive sessions that announce upstreams** | 39 | Chosen. |

## Decision

A device's upstream is its best-ranked connected peer. If that is a host that reaches the other hosts,
the device has no other session. Otherwise it keeps passive sessions with the other hosts and members (a
rotating sample above 48), on which each end only announces its upstream. Two ends with the same
upstream are already connected through it. Two ends whose upstreams stay different for 2.2 s activate
their session, which joins their trees. The delay keeps a heal, in which everyone is about to pick the
same upstream, from activating the whole mesh.

Ranks use ids rather than seniority, so that two machines with different views of the membership still
agree on the order.

## Duplicate backlog after a heal

`TopologyTest.backlogOfAPartitionIsNotSentByEveryMember` heals 24 members and 3 hosts at 900 ms in
virtual time, with 1.2 MB written on each side. One copy for each machine is 32 MB.

| Step | Bytes on all links |
| --- | --- |
| First version, in which members wait 2 s for their old upstream to deliver a shared backlog | 84 MB |
| The sender remembers the peer's unknown tips, so a host does not send one side's backlog back to it | 74 MB |
| A device with a stable upstream waits one dial interval before it switches | 81 MB: worse, because the other side now saw different upstreams for too long and activated its sessions |
| Only the end in the worse tree activates a session between trees | 62 MB (31 MB for the same group without hosts) |

A matrix of bytes per link led to the third step: dials succeeded in random order, and each device
pulled the backlog from every peer that was briefly its best.

## Classrooms

With a relayed founder and 300 joiners, each joiner dialed every member up to the 48th, and five after that, and
sorted the whole member list at each admission (4% of a joiner process's samples). On eight contended cores the
benchmark's proxy ran out of its 20,000 sockets and the run never finished. A device whose upstream is the founder
now dials one sampled member once the group has more than 16, and a sample is kept between admissions. Retries to
unreachable peers were limited at the same time, so the two gains were not measured separately.

## Later changes

The full mesh of passive sessions gave way to [assigned dials](member-search.md), and the delays against duplicate
backlogs to [sources that the receiver selects](backlog-sources.md).

## Corrections from the simulator

The [simulator](simulator-findings.md) showed three faults in the design above.

- **Two sessions between two hosts.** Each host kept the session that it saw first, and the order
  differs between the ends. Both now keep the one that the greater id opened.
- **Clones.** Trees were identified by machine id. They are now identified by id and a random instance.
- **Too many round trips.** Switching or bridging costs up to 1 s + 2.2 s of waiting and a round trip,
  after 6.1 s of detection and dialing.

| Option for the third | Result |
| --- | --- |
| Shorter delays (reasoned) | Brings back the duplicate backlog, and the activation's round trip remains. |
| Replace the forest by delayed anti-entropy on all sessions (reasoned) | About 58 kB/s per device of frontier messages with 40 writers and no host. |
| **A redundancy window** | For 8 s after a session starts or a route changes, a passive session also sends, if the backlog fits its share of 512 KiB per machine. After a fault, a device keeps its other paths for those 8 s. Chosen. |

The three changes were made together, with one correction of the checker. Failing seeds fell from 25 of
300 to 1 of 600; their separate effects were not measured.
