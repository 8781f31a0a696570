# Live commits on a root's uplink

## Problem

On packet-level links, the fault test's groups without hosts healed late. In one heal the root held every commit after 4.9 s, and a member
got the last 41 of them after 18.5 s.

The first guess was the merge of the trees. A model in virtual time had 40 members at 50-900 ms with `worst`'s rates and loss, 24 commits a second
and random partitions. Its heals took 12-34 s, and the root's bytes per second showed that the fault preceded the partition:

```text
KB/s from the start of the load, on an uplink of 625:  427 1197 1183 1845 1514 1498 1946 119 82 57 46 56 64 70
```

**Roofline.** 24 commits of 440 bytes to 39 members are 410 KB/s, and about 530 KB/s with their headers. That fits.

1. Each commit was a block of its own, and got two or three repair symbols of its size. The same model with 20 members and 15 commits a second
   sent three times its entries' bytes, and healed in time because that still fit.
2. No session slowed down. Each sent 30 KB/s with a window for 250 KB/s, so the queue had overflowed for seconds before any window became a limit.
   Then all windows fell together, each session got a backlog, and its rate was divided by the number of backlogs as well.

The real heal above was not traced, so that this was its cause is an inference.

## Options

The transport alone, in virtual time: 15 s of messages to 39 peers. Seconds from the last message until all peers have it; one seed.

| Messages a second | 10 | 16 | 24 | 30 | 40 |
| --- | --- | --- | --- | --- | --- |
| Before | 1.0 | 35.6 | 39.8 | | |
| A budget for the symbols of small blocks (`RepairBudget`) | 2.2 | 2.2 | 4.8 | 12.2 | 13.6 |
| The budget, and no division of a window that loss has reduced; dropped | | 2.2 | 3.6 | 9.8 | 13.6 |
| **The budget, and one pacer for all sessions (`UplinkPacer`)** | | 2.2 | 1.8 | 2.2 | 7.6 |

At 40 a second, the messages alone exceed the uplink by about 4 s.

**The budget** is 31 KB/s per device. A block that it refuses stays open, so later segments share its symbols, and the end of a load still gets
some. The price is in the first column: on a busy root, a lost commit can cost a round trip. Hosts have no budget.

**The pacer** starts when at least five peers, with three quarters of the acknowledged bytes, see a queue of 150 ms. It allows 90% of the delivered
rate, adds 5% per half second without a queue, and ends after 5 s of those. Sessions then wait in turn, and fill their packets meanwhile.

| The model of 40 members, seconds per heal | Seed 0 | Seed 1 | Seed 2 |
| --- | --- | --- | --- |
| Before | 24.0, 16.8 | 33.8, 11.6 | |
| The budget | 3.3, 4.1 | 6.1, 5.7 | |
| Both | | 3.6, 4.4 | 3.2, **10.2** |

## Forty devices

With the budget, two fault tests of 20 devices passed. With both changes, one of 40 devices on 32 cores did not: three of five heals were late
in groups without hosts, by up to 12 s. At the deadline, most late members still had 11-20 connected peers. The machine was at most 55% busy.

The model was then given overlapping partitions and five restarts, at 18 commits a second. Three heals took 5.6-7.9 s, but the one group sent
13,000-22,000 packets a second for most of the next 10 s. In one heal those carried 26 MB of entries and 5.6 MB of tips, for at most 4.4 MB that were missing.

Each relayed packet crosses the emulator twice, and the test has two such groups under load. That exceeds the emulator's estimated 50,000 packets a second,
and the run's system time did level off at three cores. So the likely cause is the duplicates, and a saturated emulator probably lengthens their effect.
Neither share has been measured. The fault test now logs the emulator's late time and the relays' packets in each round.

## What remains

- In the heal of 10.2 s, members sent each other 8 MB of entries, and the root 2.3 MB, although about 3 MB were missing in all. That is a matter of
  [backlog sources](backlog-sources.md).
- The pacer ignores rates below 2.4 Mbit/s, where a busy processor or other traffic explains a delay as well. Slower uplinks have only the budget.
- A root's uplink bounds a group's write rate. Only a deeper tree or a host lifts that.
