# Joins, failovers and restarts without the engine

## Problem

A join cost the hosts 8.4-9.5 ms against a goal of 2, and its first host always loaded the engine. So did every group in use after a failover, a restart, a new host list or a refill,
which is when a host has no time to spare. [docs/hosts.md](../docs/hosts.md) describes the result, and [fleet-costs.md](fleet-costs.md) has the totals.

## Which joins the head serves

| Question | Options | Choice |
| --- | --- | --- |
| Who decides the admission | A small membership in the record; the engine, when it writes the record | The engine. It lists the invitations for which any new device would be admitted, with their expiry. The head checks only what depends on the joiner: the proof, the time, the device limit, and that the key has never had a grant. |
| Is the device then a member? | Leave that open, as the other two owners did before; list only the invitations for which it is certain | The second. These are the conditions under which `Resolution.tryInclude` needs no new resolution, so admins, links and limited invitations are out. The joiner's next connection to any owner then needs no engine either. |
| The transfer | A second `ObjectServer` with flow control; one answer of bounded size | One answer, read before the admission is appended. So a failed read leaves the request to the engine, and the session keeps no transfer. A snapshot of 256 KiB or more needs the engine's sharing of a classroom's link anyway. |
| Refusals | By the head; by the engine | By the engine, so each has one source. |

The record, the proof check and the expiry are the engine's code. The order of the messages is written twice, so the simulator runs the engine on a copy of the store at each such
join, and compares every byte, the signed admission included. About one seed in ten has such a join.

**Fewer signatures** were not tried. The eight verifications and the signature are 450 of 5,470 µs, and each is a check that a host makes today.

## What each change saves

Nine hosts of three cores on an idle machine, 8,000 groups, 4,000 commits or 400 joins a second, as in `bin/bench-fleet costs` but with shorter phases. Switches in one build selected the steps. Each line is **one
run**, and includes the lines above it, except the indented one. The first two lines run the same code for commits, and differ by 8%; so only the columns of single threads show a gain of that size.

| | Commit, µs | Its writer and timers | Replicated, p50 ms | Join and first write, µs | Its workers; its writer |
| --- | --- | --- | --- | --- | --- |
| Before, with an fsync every 4 ms | 1,244 | 226 | 11.3 | 9,789 | 4,850; 1,390 |
| The join from the head | 1,343 | 246 | 12.0 | 8,343 | 3,700; 1,330 |
| &nbsp;&nbsp;with an fsync every 2 ms | 1,302 | 282 | 9.2 | 7,776 | 3,490; 1,290 |
| 2 ms for admissions and the engine, else 10 ms | 1,272 | 183 | 18.2 | 9,508 | 4,460; 1,120 |
| The third copy waits for a batch | 1,190 | 176 | 18.7 | 8,330 | 3,750; 1,140 |
| The admission waits for the first write | 1,244 | 175 | 19.3 | 7,427 | 3,320; 1,010 |

The fourth and fifth runs had three times the CPU steal of the others, 0.13-0.15 cores.

- **The interval.** 10 ms saves about 55 µs per commit against 4, and 100 against 2. It costs `replicated` 7 ms, which no user waits for beside a round trip of 50 ms. A joiner does wait, so its batch
  keeps 2 ms: its median fell from 8.4 to 7.1-7.7 ms.
- **The third copy's delay** should have halved the packets between hosts. Its gain is within the noise. It widens the time in which appends of two owners cross, so it is off while devices write to several.
- **The admission's delay** saves the other owners a load and an fsync each, but only if the first write follows within 300 ms, as it always does in this benchmark.
- A key of small order is now recognized by its second byte, which spares 98% of the verifications a square root: 20 µs per commit in the profile.

**My wrong guess** was that the engine was half of a join. It was a sixth. At 44 joins a second per host, every step runs with cold caches and partly uncompiled code: a verification takes 65 µs instead of 34, and a
RocksDB seek 50-70. Giving each host one core instead of a share of six, so that its threads share their caches, took a commit from 1,181 to 985 µs, and a join from 7,227 to 5,914; that run also had the changes above.

## Where a join's time goes

Three hosts, 300 joins a second, async-profiler's samples on a busy machine; one run each. "Before" is from [the earlier entry](host-join-cost.md), at 400 a second.

| µs, summed over the hosts | Before | From the head | With the delays, one core per host | What would remove it |
| --- | --- | --- | --- | --- |
| Sync logic, and building the group's state | 2,236 | 1,579 | 1,334 | No method has 3%. It parses three heads, a manifest and ten messages. |
| Transport; sockets | 1,059; 666 | 736; 595 | 613; 476 | Fewer than 43 packets down and 24 up |
| RocksDB reads | 1,009 | 638 | 711 | Six seeks and about seven point reads; one packed record per group would replace three seeks |
| Sleeping and waking | 817 | 848 | 618 | A higher load |
| Ed25519; X25519 | 875; 156 | 558; 176 | 450; 220 | Nothing |
| RocksDB writes; fsync | 392; 336 | 370; 282 | 298; 192 | Other commits to share the batch |
| Compiler, collector and the rest | 512 | 353 | 556 | A longer run |
| **Total** | **8,058** | **6,135** | **5,468** | |

The limit is about 0.5 ms of curve operations. With the join's code compiled and batches full, at 1,500-2,000 joins a second on one host, a join costs that host 2.4-2.5 ms and the other two 0.9-1.1 together.

## A pass that runs only what changed

On the head, a device's report of its positions causes no pass, and a pass that finds nothing new reads nothing. The engine's pass still visits every session, which matters only in large groups. In the worst case that I
could produce, a classroom with 200-300 connected devices, all passes together were 3.5 of 21.5 ms per join, and 1.0 of that was sending. The largest part of the rest, 0.5, recorded each old device's sighting again, and
now runs once a day per session. A flag per session would save under 2 ms, and would have to cover every deadline that a pass polls, so it was not built.

## Classrooms

A classroom's join costs the hosts **21-26 ms**, since each admission and first write goes to up to 300 devices: 130-260 packets per join. Its snapshot is due after about 50 first writes, so the engine serves most of it.
[Longer batches](../prototypes/longer-fan-out-batches), together with the change above, gave 20.7-23.1 ms in one run, and raised the p99 of the delivery from 0.6 to 1.7 s. The bytes stay the same, so they were not kept.

## Failovers, restarts, host lists and refills

A device that fails over has no cursor for its new host, asks for offers, and then makes its session passive and active again. Each of these loaded the engine, and the head now answers all of them.
An activation is answered within its event, because the device's batches follow without waiting.

| Event | Options | Choice |
| --- | --- | --- |
| A restart | Answer from the disk at once; sync each group in use; wait for the comparison of digests | Wait. The disk may be old, and a sync per group is the load that must be avoided. The index that the comparison needs is now built on all cores. |
| Another owner returns | Keep leaving it out until it has compared; send it appends at once | At once. Its comparison must follow the last append that skipped it. |
| A new host list | A hash of the owners in the record | The summaries of the previous list stay valid for the groups that keep their owners. |

A host with fewer than 100 groups keeps the sessions, which need fewer round trips. The simulator's hosts are that small, so only `ManyGroupsTest` covers the other mode. With that mode forced on, 500 seeds lost
nothing and gave no wrong answer, but one heal with 900 ms between the hosts took 14.4 s, and in one seed a device threw on its full disk.

## Open

- One simulator seed found a head record whose snapshot thresholds differed by 2 bytes: `SnapshotStore.selectIfBetter` gives a tie to the later completion, and a load to the later slot. Giving it to the later slot in both made that seed pass.
  That is applied now, and `SnapshotTieTest` covers it.
- A device that fails over with an unconfirmed write and no cursor still loads the engine, since the head assumes no ancestors.
- Two owners that take entries of one group at the same moment fail each other's appends, and fall back to sessions. An overloaded host causes that, since joiners then also ask the second owner. The receiver could compare the
  frontier without its own latest entries.
- Loading a head reads every branch, so it grows with the group. On separate machines, with the target's group sizes, it was 8.5% of a host's CPU time.
- An invitation is a member's control record, so it loads the engine on all owners, and a join in the next two seconds finds it there. The benchmark does not count that.
