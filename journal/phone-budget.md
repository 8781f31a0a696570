# A join on a phone's budget

## Problem and method

A link starts the app, so the join runs in a new JVM. The targets were half of version 0.1.0's CPU and of its time from
the start of the process, and at most 20% more for dropped tables, past authors or a long history.

A throwaway program with only the client's jars ran under `taskset` on one core, with `-XX:TieredStopAtLevel=1 -Xmx128m`.
It opened a device, at once joined a member over loopback, wrote one row, and read its own CPU time. The group had 40
tables and 20,000 rows, each with an English sentence from the manuals of Perl and Python. A cell below has the medians of
three rounds, in seconds. A round ran each variant seven times, on an otherwise idle machine of 32 cores. Single runs
differed by up to 25% from their median, and the whole second round was slower.

## Start-up: missed

| Variant | CPU | Decision |
| --- | --- | --- |
| Version 0.1.0 | 2.15, 2.78, 2.41 | |
| Before this work | 2.51, 3.12, 2.68 | |
| Reference: no `JoinWarmUp`, and `-XDstringConcat=inline` | 2.53, 2.96, 2.51 | |
| Reference with `JoinWarmUp` | 2.42, 3.23, 2.39 | Removed: no gain |
| **Reference without that compiler option** | **2.64, 2.83, 2.35** | Chosen: the option's gain was within the noise |
| Reference without the transport's `WarmUp` | 2.44, 2.93, 2.44 | Unchanged: within the noise, and not measured on several cores |
| Reference with uncompressed jars | 2.61, 2.80, 2.35 | Not taken: within the noise |
| Reference without the signature of Bouncy Castle's jar | 2.40, 2.71, 2.30 | Not taken: apps could not upgrade an embedded copy |
| Reference with a class data sharing archive | 2.19, 2.36, 1.95 | Only a launcher can do it, as `bin/dundb` does in a checkout |

From the start of the process, 0.1.0 took 2.25, 2.83 and 2.44 s, and the chosen variant takes 2.66, 2.86 and 2.36 s. So nothing
was gained. The guess was that the warm-up, native libraries and initializers would add up to half. But the profile is flat:

| Share of samples, before this work | |
| --- | --- |
| Running code, of which about a third installs the snapshot | 35% |
| The C1 compiler | 24% |
| Loading, verifying, resolving and initializing classes | 24% |
| Linking about 780 lambdas, the concatenations and the records | 11% |
| Checking the signed jar | 4% |
| Garbage collection | 2% |

Half would need much less code on the path, or compilation ahead of time. Android does much of this work when an app is
built or installed, so the next measurement belongs on a real phone.

**Removing `JoinWarmUp` has a cost.** If the request comes 3 s after `open`, as after scanning a QR code, the join took
0.85, 1.29 and 0.86 s with it, and takes 1.70, 2.14 and 1.90 s without. It used 0.7 to 1.3 s more CPU for that.
Commit 3df2cf81 has the class; see also [the earlier series](cold-start.md).

## Dropped tables, authors and history

| The group also has | CPU | Added to the same build's plain join |
| --- | --- | --- |
| 160 dropped tables of 100 rows, before this work | 5.81, 7.03, 5.77 | 131%, 125%, 115% |
| 160 dropped tables of 100 rows | 3.06, 3.62, 2.79 | **21%, 22%**, 11% |
| 20 dropped tables of 100 rows | 2.58, 3.12, 2.37 | 2%, 5%, -6% |
| 160 tables of one row, dropped last | 2.69, 3.84, 2.67 | 6%, **30%**, 6% |
| 40 tables of one row, dropped last | 2.70, 3.47, 2.77 | 7%, 17%, 10% |
| 200 past authors | 2.51, 3.38, 2.57 | -1%, 14%, 2% |
| 100,000 updates in 10,000 commits | 2.33, 3.17, 2.35 | -8%, 7%, -6% |

SQLite parses the whole schema for each `ALTER TABLE RENAME`, and a dropped table was renamed twice whenever it appeared
or disappeared. One profile per step gave these seconds in `dundb-tables`, for 160 tables on a busy machine:

| Step | Seconds |
| --- | --- |
| Before | 7.6 |
| A joiner applies the drops before the rows, which used to make each table appear. Hiding an empty table recreates it instead of renaming it. A catalog continues from its predecessor, and an untouched hidden table is not queried again. These four were measured only together. | 2.5 |
| A snapshot's drops were void until their control records were read, so all tables appeared once more. The catalog now follows only before a commit or a local statement. | 1.9 |

Much of the rest is the 16,000 hidden rows. They stay in snapshots for 30 days, because a late demotion can void a drop.

## A heap of 128 MB

A second process with that heap received one commit, and a third joined afterward. "Wide" text has one character outside
Latin-1 per value, which makes Java store all of it in two bytes per character.

| Commit | Before | After |
| --- | --- | --- |
| 4 blobs of 7.8 MB | Passed | Passed |
| 4 wide texts of 7.8 MB | Out of memory | Passed |
| 99,000 rows with two wide texts of 138 bytes | Out of memory | Passed |

`PayloadDecoder` and `Merger` limited the count of the values that they held, and now also their bytes. The joiner then
still failed once under G1, because encoding a value for its hash took 23 MB; `BinaryWriter` now encodes it in slices.
The writer of these commits had no heap limit.

In that heap, a join of 1,000,000 rows took 18.1, 19.1 and 17.7 s from the request, and one of 100,000 rows 3.3, 3.2 and 3.4 s,
with one run per round. That is 5.2 to 6.0 times as long, against a limit of 12. The smaller join is about half start-up.

## An empty reconnect: missed

In one run of `rig bench reconnect --rounds 5 --warmup-rounds 1`, the median and the maximum of 25 were 2,912 and 3,866
bytes, and with `--no-hosts` 7,093 and 18,746. The target is 2 KB besides padding, which the rig does not count apart.
[The earlier analysis](reconnect-cost.md#without-hosts) attributes the excess to dialing every member; nothing was changed.
