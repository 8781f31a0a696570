# Placement, and comparing millions of groups

**Problem.** Several of a host's costs grew with the fleet or with its stored groups:

- Each request ranked all hosts 6 to 24 times, and each load of a group parsed the whole list and its addresses.
- Every five minutes, and after each restart, a host ranked all of its groups and sent each to two peers, which read it again.
- Each answer to a poll decoded all hosts, and each response made the fleet's clock compare all hosts with all.

## Placement

Equal lists are now one instance, found by their signature and held weakly, since any peer can send one. It is verified once, and caches the
owners of up to 131,072 groups. A miss costs 3.7 µs among 9 hosts and 42 µs among 300, where each call took 162 µs before.

Its effect on a whole request was not timed by itself. The profile of 42a1f311 with 30 hosts had 4% in the ranking, so with 9 it is below the noise of a run.

## Digests

| Option | Verdict |
| --- | --- |
| One digest per triple of owners | 300 hosts have 44,000 triples each, and one difference lists a whole triple's groups |
| Cached digests of ranges, recomputed from disk when dirty | At 2,500 commits a second, every range is dirty within five minutes, so this is the old scan |
| Sums on disk, updated in each commit's batch | No scan at a start, but each commit needs the old digest, and a return to 42a1f311 or a restore silently invalidates them |
| **An index in memory**, 32 bytes per group | One scan per start and per list. A commit only adds its group to a set, which is read every 5 s. |

The index has each group's owners and a hash of its digest, and for each peer the sums of 4,096 ranges of ids. A host sends at most one sum
per 16 shared groups, and lists only the ranges that differ. Writes in flight make a few ranges differ, which costs their listing and nothing else.
After a minute's outage at the peak nearly all ranges differ, so the listing is complete again; but neither side then ranks a group, and the
receiver reads only those whose hash differs.

The storage reports a changed digest before the write returns, so a host's sums include all that it has confirmed. A host whose scan fails
answers that all ranges differ, and so still learns what it lacks. A hash has 64 bits and the ids 128, because anyone can grind 64 bits of a group id.

## Stored groups

| One run each | Ready | All groups compared | Notes |
| --- | --- | --- | --- |
| Three hosts with 500,000 groups each, on 8 shared cores | 2.1 s; 1.3 s after a kill | 3.3 s; 3.2 s later | 58 MiB of live heap, 490 MiB resident, and 0.03 cores when idle, half of them the compiler's |
| Three with 2 million each, and about six cores of steal | 3.6 s | 14 s later | The run ended at its time limit before the idle phase |
| One with 2 million and no peer, on a busy machine | 2.4 s, also after a kill | Index built 8 s later | 84 MiB of live heap, 750 MiB resident, and 0.01-0.02 cores when idle |

Commit 42a1f311 was not measured with these counts.

The scrubber reads 40 small groups a second, so a pass over 2 million takes 14 hours. With nine hosts on a busy machine, the busiest took 0.02 cores when
idle, and **0.06 during a pass**, which misses the goal of 0.05. It now reads 32 groups per wake-up, which took 0.03.

## A list of 300 hosts

Polls now cost a constant each, so a host's share grows with the number of hosts and no faster. What still grows with a list without zones:

- A founding record embeds it, 24 KB for 300 hosts, which each load parses and each join sends.
- A placement that is not cached takes 42 µs, and the index needs one for each group after a start: 84 s for 2 million.

`prototypes/long-host-list` runs nine real hosts under such a list. One short run of each, on eight reserved cores of a busy machine, with up to 0.6 cores of steal:

| Listed hosts | Commit, µs | Reconnect | Join | Packets to a joiner |
| --- | --- | --- | --- | --- |
| 9 | 3,620 | 2,019 | 18,189 | 47 |
| 300 | 3,231 | 1,876 | 16,018 | 64 |

The long list was 7-12% cheaper, which is noise: these hosts were still compiling, and cost twice what they do on an idle machine. So it is far from twice the
cost, but the goal of 10% is not proved, and the polls of 291 further hosts are not included. A join carries 22 KB more, so one of 35 KiB no longer fits the first flight.
