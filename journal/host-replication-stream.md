# One replication stream per pair of hosts

## Problem

A written group kept two sessions between its hosts for as long as a device was connected, and so stayed loaded on all three. A dormant group opened them for its first
commit. At the target nearly every commit meets a dormant group, so each cost two handshakes of the sync protocol and three engines.

## Decision

An append carries the new entries and the hash of the frontier that they lead to. The receiver computes the frontier that the entries would give it. If the hashes are equal, it holds the sender's
whole log afterward, which is the proof that a session gets from equal frontiers. So the stream has no state per group, on either side or on disk.

| Question | Options | Choice |
| --- | --- | --- |
| How the receiver knows that nothing is missing | A stored cursor per pair and group; the stored XOR digest; the frontier's SHA-256 | The hash. A cursor is one more write per commit, and is stale after a refill, a crash and every change of the upstream. The digest does not resist collisions. The hash costs 5 µs per commit in a small group, and grows with the number of tips. |
| The report | Cumulative, with a list of exclusions, as first designed; one per append | One per append, of about 15 bytes, in batches. A cumulative one waits for the slowest group, such as one that is read from disk. |
| A late report | Retry; close the stream; sync that group in sessions | Sessions, after 2 s. They already handle blocked groups, and tell devices about unreachable hosts. |
| The other owners' signature checks | Trust the first host; repeat them | Repeated, as before. |
| When sessions give way to the stream again | After a pause in the writes; once all is confirmed | Once all is confirmed, and at least 1 s after their start. A busy group never pauses. |
| An owner that is down | Sessions for every group, as in the first version; leave it out | Left out while its polls fail. A lost zone takes one owner from every group. It returns through the digest comparison, which the hosts accept only after they count it as reachable again, and so after the last append that skipped it. |

Only the chosen options were built. [host-join-cost.md](host-join-cost.md) has the gain.

## Two bugs on the way

Sessions now end while devices are connected. If both hosts' confirmations arrived in one pass, that pass closed the sessions before it computed the majority, and the
device was not told until its next write. No write was lost. The first 1,800 simulator seeds missed it, because handing the session to the head record asks for the
majority again. It then failed 4 of about 700, and is the likely cause of 0.25% unfinished commits in a benchmark without the head record. `confirmationsThatEndTheSessionsStillCount` covers it.

A sync that no device kept open ended once the log was sent, or after 4 s without an answer, as in commit 42a1f311. The fleet benchmark's check of the disks found one group in 2,800 without its third copy, which
only the next periodic comparison would have repaired. That this rule caused it is inferred: `slowOwnerGetsASplitCommitAfterItsAuthorHasLeft` reproduces the symptom with a slow owner. A sync now lasts until each owner that
answers its polls has confirmed the log, for at most 10 s after the last device has left.

## Open

- Snapshots, new groups and the votes on limited invitations still open sessions.
- Devices that write to two hosts at the same moment make both appends fail, and the group uses sessions for a second.
- A slow owner that still answers its polls turns each append into sessions after 2 s, which adds load to it. Leaving it out instead needs a rule for when it compares digests again.
