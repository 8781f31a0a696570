# Who sends the backlog of a partition

## Problem

Without hosts, the root of the tree sent a heal's backlog to every member. With 40 members at 20 Mbit/s and 900 ms,
917 commits took 11.4 s and 5,933 took 42.3 s. The root itself had everything after 5.5 s.

**Roofline** for 5,933 commits (2.4 MB): 4.6 s to connect, 0.9 s for one hop, and 1 s on each member's downlink: 6.5 s.
It needs all uplinks. A fan-out tree cannot get there: with 6 children the root alone needs 6 s, and with 2 the five
levels cost 4.5 s. So each member has to receive each other tree's backlog in one hop, from a different sender.

## Options

Real processes, 40 members on 16 cores. To shorten the runs, members wrote at 5-10 times the benchmark's rate.

| Option | 5,900 commits, all isolated | Halves, 350-2,000 commits |
| --- | --- | --- |
| The root sends all | 42.3 s | |
| The sender decides: at a merge, push the log to the [assigned](member-search.md) members (commit 04f8815) | 8.9-15.2 s | 7.6-14.2 s |
| The receiver decides, by entry counts | 9.4-11.0 s | 7.1-11.9 s |
| By bytes, with an estimate that leaves out what the peer holds | 9.5-12.0 s | 7.6-10.2 s |
| Passive peers are told to wait too; a source may send somewhat more than it named | 11.9 s | 5.8-9.5 s |

The sender-driven design met the budget in virtual time (6.4-7.8 s), where downlinks and CPU are unlimited. It was
dropped because it depends on history: which assignments were stable, and where the log ended before the merge. Short
partitions, in which a tree is still forming, broke each rule in turn, and nothing corrected a missed delivery.

## Decision

`BacklogSources` looks only at the present holdings. The first peer that names missing entries becomes their source,
and gets a `receive_limit`. Peers that would repeat them get the limit 0. Small backlogs ignore all this, and a device
that was offline pushes its own entries unasked, which saves a round trip.

Per-second byte counts from the members' logs found the rest:

| Observation | Cause | Fix |
| --- | --- | --- |
| The root received the same 390 KB from 19 members, and timed out healthy connections. | Each activated a session that the root had dialed, before the limit arrived. | A low-priority opening carries the limit 0. |
| The last 50 KB took three round trips. | A limit ended at the position that the source had named. | A margin; none at all on an active session. |
| Roots closed all streams every few seconds. | That margin made a sender read past the end of its log, and reload the group. | The limit is clamped. |

## What remains

With the benchmark's own workload, the 300-second isolation took 10.3 s and 10.7 s beside the fault test, and 8.3 s
on 32 idle cores. Counting a returning author's own entries as expected, between the first two runs, gained nothing
measurable. In the isolated case 16 cores were saturated for 5 s: 40 members verify and apply 240,000 entries, at about 0.3 ms
each (31% signatures, 17% merge and log, 16% JIT). Real members do not share cores. One signature check per run would
help, as it does for entries from a host, but an author could then hide an invalid signature inside a run, and block a
peer that later receives the run in two parts.
