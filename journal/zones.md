# Zones

**Problem.** Placement ignored where hosts run. With three of nine hosts lost, 19 of the 84 triples have no majority, and one has no
host at all. Every machine computes a group's hosts from the list in its records, and membership must be the same function of those
records in every release. So a new ranking rule cannot apply to a group that a device of commit 42a1f311 may still read.

| Option | Verdict |
| --- | --- |
| A new ranking rule for groups of feature level 2 | Not built. A host could no longer find the owners from a group's id alone, and one old phone would keep its group exposed. |
| Stable ids chosen so that the old rule spreads zones | Impossible: each score is an independent hash of the group and the host. |
| Fixed cells of three hosts | Not built. It needs only one list per cell, but a lost host's devices and its refill fall on two hosts, not six. |
| A key with which hosts sign lists | The old release accepts only the operator's signature, whose key must stay off the hosts. |
| **The operator signs an ordinary list for each triple** | Chosen. The three best of three hosts are those hosts, in every release. |

A zoned list stores only the signatures, and each reader rebuilds a triple's list from it. Nine hosts need 28 signatures, or 1.8 KB.
The count grows with the cube of the fleet, so the limit is 1,000 triples. A larger fleet would need cells of about twelve hosts, with
the triples inside each.

## What the first plan missed

- **A triple's list is a valid, newer fleet list,** and every member has one. A host that was a version behind would have adopted it, and
  handed over its groups to three hosts. Derived lists now say so, and hosts refuse them. Hosts of 42a1f311 cannot know that, which is one
  reason why `set-zones` requires upgraded hosts.
- **The format version is not signed.** A zoned body could have passed as an ordinary list, so it has its own signature domain.
- **A list of three has no successors,** which a device dials after all its hosts were drained. The triple's list therefore carries the
  other hosts in a new field. A device of 42a1f311 ignores it, so in a group founded with zones it needs one of its three hosts running.
- **Old apps get the list from the operator,** and must still found groups. The document is therefore an ordinary list of all hosts, one
  version lower, with the zoned list in a new field. The hosts then move such a group, as they do for any outdated list.
- **An old node refused the new `client.json`,** because it compares the readable fields with the content. Only the mixed fault test
  showed that. Those fields now describe the ordinary list. An old host still refuses `fleet.json`, as it should.

## Measurement

Nine hosts, 1,000 groups and connected devices, and per second 20 joins, 50 reconnects and 150 commits, at 25 ms of one-way delay. Hosts 0, 3 and
6 are paused. The figures cover the first 20 s of that; an operation is unfinished after 10 s. One run each, with hosts and generator on eight
cores of their own, of which they used four. Steal was below 0.1 cores, but other work kept the remaining cores and the disk busy, so the tails are pessimistic.

```sh
bin/dundb rig bench fleet --hosts 9 --zones 3 --groups 1000 --group-size 4 --groups-per-device 1 --delay-ms 25 \
  --phase seconds=12,joins=20,reconnects=50,commits=150,online=1000 \
  --phase seconds=20,joins=20,reconnects=50,commits=150,online=1000,deadline-ms=10000 \
  --phase seconds=12,joins=20,reconnects=50,commits=150,online=1000,deadline-ms=10000 --event kind=pause,at=12,seconds=32,hosts=0+3+6
```

| | Without zones | With zones |
| --- | --- | --- |
| Unfinished joins; first writes; commits | 0.25%; 23%; 24% | 0; 0; 0 |
| Join p50 / p99 | 63 / 799 ms | 77 / 1,401 ms |
| Commit p50 / p99 | 58 ms / never | 59 / 2,530 ms |

The p99 that remains is failover: a third of the devices first dial a paused host. In the following 12 s it was 689 ms for joins and 75 ms for commits.

The fault test with six hosts in three zones, and half of the devices on 42a1f311, had no violation in one round. Nor had 288 simulator seeds with fleet changes,
of which those with `ZONES` and three hosts had zones.
