# Neighbors on hash rings, and ranges that the receiver pulls

This replaces the [forest of upstreams](topology.md), its [member search](member-search.md) and its
[rationing of backlogs](backlog-sources.md). Commit 42a1f311 is the last with those.

## Problem

Without hosts, all devices chose one root, kept passive sessions, and activated them by timers. The root's uplink carried each commit
once per member. After a partition, senders guessed what a receiver would get elsewhere, by 67 constants. Forty devices that were isolated for 20 s
needed 13 to 22 s, and 7% of those bytes were useful. The last entry of such a heal spent 3.9 s withheld by policy and 3.6 s waiting for a session.

## Design

| Question | Choice | Why |
| --- | --- | --- |
| Who are the neighbors? | The first connected successor on each of three rings, all distinct; about six sessions with the predecessors | No election and no agreement: each side of a partition closes its rings by itself. With distinct neighbors, fewer than four devices never stop searching. |
| How do two sides meet? | Each device keeps dialing the members that it has skipped | Every absent member has up to three callers, whatever the size of the group. An isolated device has skipped everybody, and so dials everybody. |
| What if reachability is not transitive? | In groups of 8-64 devices with direct addresses, neighbor lists are flooded, and everybody dials whom they do not reach | See below. |
| Live entries | Pushed on every session, within a credit | An offer costs 2.7 s per hop at 900 ms, and the duplicates hide a lost packet's 1.8 s. |
| A backlog | Offered; the receiver requests each range from the first peer, and tells the later ones what to skip | Pushing 300 s of writes to every neighbor took 27 s. |
| Causal order | A skipped entry is an assumption, and the receiver holds that stream until it has the entry | Entries name no parents of other authors, so only a sender's log order says what one depends on. |
| Hosts | A session stays passive while hosts that reach each other connect both ends | One dead host looks like a partition. Flooding then would multiply a fleet's traffic during each upgrade. |

**Why waits cannot form a cycle.** Requests are numbered. A range's skip list names only earlier requests, applies only to the part of the log
that this request adds, and a batch ends where its range does. A range that skips nothing never waits, so anybody may wait for it.

## What failed

- **A random non-neighbor every few seconds** was the plan for links that the rings do not use. It was not built: with 21 devices it finds a sole link within
  10 s less than half of the time, and an idle group would never fall silent. Link-state lists find it at once and cost nothing while nothing changes. They are keyed by
  the process's instance, so restarts and clones need no version on disk. Hop counts were considered too, but cannot tell when a direct session is no longer needed.
- **Letting every author send to all 39 members** after a long isolation looks optimal: one hop, and one upload. Keeping the probes for that made the heal 34.5 s instead of
  20.3 s. The 39 first flights of 48 KB overflowed each uplink, and 28% of all bytes were retransmissions.
- **Batches that spanned two ranges** made streams wait for later requests. They gave up and restarted 150 times in one heal, which took 23.9 s; 20.3 s without that.
- **A restarted stream that skipped again** depended on streams that were about to restart too. Requesting everything from it, and letting the others wait for that, gave 14.9 s.
- **Closing the second session of two devices that dialed each other** from one side discarded the batches that were waiting on the other.
- **An author that sends at once** repeats the entries of others that precede its own, and duplicates a backlog that a neighbor has already offered. It now does so
  only while the whole backlog is its own, and no peer has confirmed it.
- **Cancelling a source after 0.6 s of silence** helps a slow author, but thrashes on a slow downlink. The timeout starts at 1.5 s and doubles.
- **Hosts that always pull** added 1.8 s to each hop of a partial heal (seed 38619: 13 s instead of 8 s), and would have needed the engine for every reconnect.
