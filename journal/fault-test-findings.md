# Findings of the fault test

Runs with 40 devices (4 per JVM), 3 hosts and 2 relays at 50-900 ms, on 16 cores of a 32-core virtual
machine. One run per line, all with seed 2.

| Run | Change | Heals | Acknowledged writes | Slowest heal | Violations |
| --- | --- | --- | --- | --- | --- |
| 1 | | 3 | 4,939 | 22.0 s | 5 `CONVERGENCE` |
| 2 | Four emulator threads; child JVMs with C1 only and 4 processors each; snapshots in use | 4 | 5,721 | 9.9 s | None; the emulator ran out of file descriptors |
| 3 | Fewer connection attempts | 6 | 7,996 | 8.4 s | None |

## Late convergence when devices lack CPU

In run 1 no write was lost, but some members took 21-22 s. The late members were concentrated in a few
processes, and the machine was saturated. After 115 s the live device processes had used 218 s of CPU
in network threads and 192 s in the C2 compiler, which starts over after every SIGKILL; their database
threads had used 82 s.

Run 2 kept the workload, seed and limits, and reduced the overhead of 15 JVMs on one machine. Its
changes were not measured separately. The result shows a condition of the 10-second promise: during a
partition the 40 devices and the rig together kept 14 cores busy, and with less CPU they converge late.

## A partitioned device held 1,000 sockets

A device without a sufficient upstream dials every member, through every relay, about once a second,
and an unanswered attempt lasts 10 s: 39 members x 2 relays x 13 attempts. The emulator reached its
limit of 20,000 file descriptors; a phone's limit can be 1,024.

| Option | Verdict |
| --- | --- |
| Dial low-ranked members every 3 s | Not built: it spends up to 2 s more of the budget when the best-ranked members are offline. |
| A shorter timeout for all attempts | Not built: a proxy, TLS and WebSocket at 900 ms need the 10 s. |
| With over 8 unreachable peers, use a peer's relays in turn, and keep only its oldest attempt and last 6 rounds | Chosen: at most 7 sockets per peer and, with two relays, half the attempts. One dead relay costs up to 1 s. |

`DialingTest` checks the bound. Such a device still makes about 45 attempts a second in the foreground.

## Hostless groups converge later as they accumulate

The longest run (commit a9136d2, seed 3, 26 minutes; figures in `docs/rig.md`) lost nothing, but hostless
groups were late in 13 of 40 heals. Old groups stay open and idle, each with a full mesh of sessions.

| Minute | Hostless groups founded | Slowest hosted heal | Slowest hostless heal |
| --- | --- | --- | --- |
| 0-4 | 3 | 4.8 s | 5.0 s |
| 4-12 | 6 | 6.8 s | 9.8 s |
| 12-19 | 9 | 7.2 s | 13.5 s |

In minute 20 the 16 cores had almost no idle time during a heal, and the loopback interface carried up
to 132 MB/s, counting each relayed byte four times. Two costs grow with the group count: every
connection attempt repeats the opening messages of all waiting groups, and each group has its own
budget in `RedundancyWindow`. Their shares were not measured, nor was the lack of CPU separated from
the lack of bandwidth.

## One member's uplink limits a hostless heal

`bench heal --scenario no-host` at 900 ms took 8.9 s for 439 commits, 11.4 s for 917 and 42.3 s for 5,933.
The first guess was CPU, but the same happens in virtual time: 40 isolated members with 20 Mbit/s and
10, 23 or 60 commits each converge in 5.0, 9.5 and 18.5 s. In the last case one member holds everything
after 5.5 s and then sends it 39 times. Authors could send their own entries, or members could form a tree.

## The first heal of new JVMs can take over a minute

At 900 ms with hosts, all four runs (commits c51605a and db0f224) had one heal of 25-75 s among their first
two, after a partition of only 2-3 s. All 40 members then dial each other at once, on 8 cores. The two
runs on shared cores also exhausted the emulator's file descriptors; the two on dedicated cores did not.
The unconfirmed explanation is that slow handshakes outlive their attempts, whose successors add load.

These three findings led to [member-search.md](member-search.md) and [backlog-sources.md](backlog-sources.md).

## Two late heals in the first full hour

With those changes (commit 81e88eb, seed 3), the first 85 heals were in time. Rounds 85 and 93 were late in three
groups, on one or two devices each, when a device held about 45 groups. Nothing was lost. During round 85 a second
fault test was running on the same machine. During round 93 the 16 monitored cores were saturated, partly by
idle-priority work, so that does not show what the devices needed. The cause was the
[member search of idle groups](member-search.md#idle-groups). With that changed, the same seed ran for an hour without a late heal.

## Slow first writes of a new JVM on an overloaded machine

The short run began as a JUnit test. At a load average of 70 on 8 cores it reported `AVAILABILITY`:
writes were acknowledged after up to 17 s. That history was not kept. A second run, at 57, passed; its
slowest writes (4.5 s) all followed one restart and ended together, which points to the first write's
one-time costs in a new JVM. The limit is unchanged, and CI runs this round alone, after the build.

## Planted faults

`dundb rig fault-test --duration-s 1 --devices 10 --groups 2 --seed 1`, which is one round, with each
patch from `dundb-rig/planted-faults/`:

| Patch | Violations | First report |
| --- | --- | --- |
| None | None | |
| `gate-checks-only-founding-record` | 2 `GATE` | A joiner passed the gate before its admission arrived, and refused a write with a final 403. No early acknowledgement occurred in this round. |
| `random-genesis` | 6 `DURABILITY`, 2 `OWN_WRITES` | A device lost its own row in a table that several members had created. |
| `skipped-entry` | 7 `DURABILITY` | A connected joiner had no rows 60 s after the heal. |

At commit 3eb1327 the same three runs gave 5 `GATE`; 3 `DURABILITY` and 4 `OWN_WRITES`; and 4 `DURABILITY`.

## Faults of the rig

- Ports came from `bind(0)`, so another process could take one before its server started or while it
  was down. They now come from below the ephemeral range.
- The first long run was abandoned after 16 heals with equal rows, because backups of every device
  would have filled its 8 GB disk. Only the first device of each process is backed up now.
- That change ended the next two runs in their third round: a killed relay has no first disk.
