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

## A fault of the rig

Ports came from `bind(0)`, so another process could take one before its server started or while it was
down. They now come from below the ephemeral range.
