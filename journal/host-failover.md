# Failover between hosts

**Problem.** Every fault multiplied the load of the hosts that it had not hit. Each row is one such multiplier, and its fix.

| Fault | Before | Now |
| --- | --- | --- |
| A lost zone | Every group misses an owner, so every device dialed all hosts, and kept a passive session. | `HostDialPolicy` dials one host at a time, and none that the upstream reaches. Of 60 devices in virtual time, only those of the lost host open a session, one each. |
| A slow upstream | Its writers stayed: 1 to 2% of commits took over 10 s on separate machines. | After 1.5 s and two round trips, the device dials the next host, and moves once that answers. Only spare capacity admits such a dial. |
| A slow, lost or empty owner | Each failed append loaded the engines of all owners. | `MissedAppends` allows 20 such sessions a second, and passes the rest to that owner's repair. For 200 commits in virtual time, the two others load 82 engines. |
| A host returns | Its summaries marked the groups of the *other* hosts for repair, which loaded their engines outside the repair's window. All devices dialed it at once. | A host that has kept the majority stays on its head records. Sessions of hosts pass admission. Optional dials are limited to a rate, and refused while the host lags. |
| A pause of a second | The host closed all streams. | It holds the messages of devices for one comparison of digests, and keeps the streams of equal groups. |
| All devices are cut off | Each sent five packets and two connection attempts a second, and repeated all dials with padding at the first answer. | Rounds of 1.5 s on a short path, and the other hosts wait after the first answer. |

`JoinHedging` has the joiner's rules, unchanged but for an overloaded fleet. Both policies are free of I/O and of replica state, so the fleet benchmark's
devices run them too. The simulator's `OVERLOADED_HOSTS` delays and refuses devices.

## Measurements

Three hosts with one reserved core each, in three zones, at 25 ms of one-way delay; one run each, beside other work, with steal below 0.3 cores.

**One host paused**, with 5,000 devices, and per second 20 joins, 100 reconnects and 150 commits. The figures are the worst p99 of any 5 s, in ms. The second
run also has the head record's changes for failovers, and a pause of 15 s instead of 20.

| | Pause: join; commit | Return: join; commit | Busy after the return |
| --- | --- | --- | --- |
| The new dial policy alone | 1,486; 6,516 | 1,042; 6,142 | Over 20 s |
| With `MissedAppends` (9acc0e92) | 1,672; 6,515 | 560; 301 | 20 s |

A commit's 6.5 s are the 4 s until its device suspects the host, and the failover's queue. With 18,000 devices, whose pings and warm-up already saturated the hosts, the same
event left commits at a p50 of 7 to 13 s for the remaining 40 s.

**All 18,000 devices cut off for 20 s.** Production devices close a suspected stream, so this is a full reconnect storm, of 6,000 devices per core.

| | Packets per second during the cut | Convergence p50; p99 | Generator's cores, of 5 |
| --- | --- | --- | --- |
| Before the slower rounds | 86,000 | Over 20 s | 4.1 |
| Rounds of 2 s, and of 4 s for the other hosts | 34,000 | 14 s; 23 s | 4.1 |
| Rounds of 1.5 s for all (66cf5db1) | 68,000 | 16 s; 24 s | 4.2 |

The slower rounds missed two tests' limits for a heal. Those of 1.5 s should send about 45,000 packets; the excess is not explained. The goal of 10 s needs 760 reconnects per core and second, beside the
ordinary load. These hosts reached about 500.

**Other events**, with 4,000 devices (2,000 for the upgrade), and per second 20 joins, 100 reconnects and 100 commits, shortly before 66cf5db1. The figures are the
worst p99 of any 10 s, in ms. No run lost a write.

| Event | Join | Commit | Goal |
| --- | --- | --- | --- |
| None | 199 | 89 | |
| One host has a quarter of its core | 544 | 2,764 | Join 1,500 |
| One host has 500 ms per fsync, and 5% loss to devices | 577 | 1,774 | Join 1,500 |
| An erased host refills 97 MB at 2.5 MB/s | 899 | 1,774 | 50 MB/s, and 20% more: **missed** |
| Upgrade from 42a1f311, one host every 20 s, without waiting for its repair | 1,723 | Some unfinished after 10 s | Join 2,000 |

The refilling host was compiling, and loading engines for its devices, on the same core. It probably counted as loaded throughout, and so ran the smallest window of 16 groups;
that was not traced. Refusing devices until the refill ends, and a guaranteed window in bytes, are the next things to try.

## What stands in the way

- A lagging host's catch-up for a device loads three, and counts as failed after 4 s, which makes that device dial all hosts.
- After a pause, a host with millions of groups may not finish its comparison within 1.2 s. It then closes the streams of each group that has an event. The other
  hosts could instead name the appends that it has missed.
- A load device cannot resend replicated entries, so a lagging host refuses its next commit, and it moves to another host.

## Why `caught_up` can still be 4 s old

A host that is cut off learns of it only by missing pings. Three fixes were considered, and none was built:

| Option | Cost |
| --- | --- |
| A lease: the majority waits for the third owner, or for its lease to end | The slowest owner would set each commit's latency. |
| Asking another owner for the group's digest at each opening, in batches | It delays no join, but covers only new sessions. |
| Faster pings between hosts | It shortens the window, and does not close it. |

A standing session has the same window on its own link, because its device also notices a cut only after 4 s.
