# When a returning host may answer

## Problem

In 0.1.0 a restarted host caught up before it admitted a joiner, but served members at once, and a paused host did
neither. With the other two hosts running, a removed member's later DELETE reached everyone, and a device called itself
caught up without replicated writes. In the other direction, only a session counted as catching up. So the first join
into each idle group waited for the other hosts, and forever if both had failed since the restart.

## Decision

An *epoch* is a period without a stop or a pause. In each, a group leaves the streams of devices unanswered until,
for every other host, a summary was equal, a session has caught up, or that host is unreachable. Admission needs at
least one replica. Hosts always answer each other, so two returning hosts do not deadlock.

| Question | Options | Choice |
| --- | --- | --- |
| How to hold back a device | Refuse with a retry-after; answer, but mark the session as stale; do not answer | Do not answer. It needs no new message, and a device keeps its present upstream until the better host is ready. |
| How to detect a pause | Closed streams; a timer; a clock check before every event | The check, with a 200 ms timer for idle periods. Streams can survive a pause, and buffered messages can run before a timer. Each event counts as running, so overload is no pause. The wall clock reveals a suspended machine. |
| Sessions that survive a pause | Queue their input and probe the other hosts; close them | Close them. Nothing that a host sent earlier is then taken as current, and the code for a restart covers the rest. |
| Which summaries count | Any last page; only a scan that began in this epoch | The latter: each page names the receiver's epoch. Before, a host that restarted between two pages could take the last page for a whole scan. |
| When a host is unreachable | After 4 s; by its polls | After a failed poll, or 4 s without progress; 15 s if it answers polls, because a returning host was [13 s behind under load](fleet-capacity.md). |

Only the chosen options were built. Two traps:

- The first poll after a pause can use a connection that the peer has closed. Its failure would make both other hosts
  unreachable, and the host would answer at once. So that poll is repeated.
- A repair task ends when its source becomes unreachable. That must not count as an equal summary.

## Evidence

15 of the 22 cases of `StaleHostTest` failed before the change, in virtual time. With 20 ms links, a join into an idle
group now takes under 100 ms, also with the other two hosts dead; before, it took over 100 ms, or never ended.

A host that is partitioned from the others but keeps running still serves its devices, a removed one included. Refusing
them would stop every group whose other hosts are down.

## The fleet benchmark's alarm

It was not this fault. The [check](fleet-capacity.md) never reads `caught_up`: it joins a new device after the last
phase, and that run's paused host had by then been killed and restarted, after which 0.1.0 did catch up before admitting.
What the check of that time did report as a loss is a failed join, or a donor that lagged behind the majority while
running. Either explains the alarm without a lost write. The run's disks are gone, so which one it was cannot be shown.
A second reader confirmed this from that check's source, which commit 81d73ce3 replaced: its only condition was a join,
followed by the joiner's write counts at a change of status.
