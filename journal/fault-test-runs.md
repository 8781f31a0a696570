# Runs of the fault test

The command of [the rig](../docs/rig.md#fault-test) with `--seed 3`, for 60 minutes, at commit 1ab444e. The simulator shared the machine, at idle priority.

| Measure | Result |
| --- | --- |
| Load | 122,911 acknowledged writes, 1,982 joins, 45 removals, 54 groups |
| Faults | 394 kills, 197 pauses, 101 lost disks, 892 network faults |
| Violations | None |
| Convergence, 101 heals | Median 5.0 s, worst 8.4 s |

That run used byte-level links, as did a run of 150 s at commit b089f7b7, which had no violation either.

**With 40 devices on packet-level links, only short runs have been made.** These are runs of `--link worst --delay-ms 50-900 --devices 40 --devices-per-process 4 --duration-s 240` on 32 cores. None had a violation.

| Seed | Commit | Acknowledged writes | Joins | Heals | Median / slowest heal, s |
| --- | --- | --- | --- | --- | --- |
| 67510874 | dd70e1cf | 8,925 | 190 | 8 | 4.3 / 6.8 |
| 83140267 | Shortly before 6071d5b7 | 7,974 | 175 | 7 | 4.5 / 5.8 |
| 29571843 | 02b5424f | 8,728 | 197 | 8 | 4.5 / 6.0 |

Heal times omit the devices that were still joining.

No longer run has been made since [neighbor rings](neighbor-rings.md) replaced the previous topology. With that one, 2 of 7 heals of 40 devices were late
(up to 16.8 s, commit 52d01348), as were 5 of 47 heals of 20 devices in 30 minutes (up to 14.5 s, commit 81b4c697).

## With attachments, accounts, compaction and kept sessions

The 40-device command with seed 67510874, on 14bafb0b plus the five host commits that followed it: 8,810 acknowledged writes, 196 joins, and 8 heals with a median of 4.0 s and a slowest of 7.0 s. It had no violation.
The emulator was late for 1.2 s in all.
