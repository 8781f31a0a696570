# One-row commits with peers

## Goals

One writer with peers should commit at a third of plain SQLite's rate, and a backlog of one-row commits should apply at 30,000 a second. The writer meets its goal with hosts, and is
at it with only a member. The backlog misses its goal, and from hosts a large one is slower than with 42a1f311.

## Measurements

`rig bench commits`, 10,000 commits per measurement, alternating with 42a1f311 three times on 16 cores of an idle AMD EPYC machine, with the code of 65f8ee7a before its last rebase. CPU steal was below 0.1%,
and there is no emulator. Plain SQLite made 2,900 to 3,800 commits a second. Cells list every round; a timeout cut off two rounds of 42a1f311 without hosts. A backlog's time includes the opening of the reader's device.

| Peers | Build | Writer, per second | Share of SQLite's rate | Backlog, thousands per second |
| --- | --- | --- | --- | --- |
| Three hosts and a reader | 42a1f311 | 1,113; 1,054; 1,025; 1,140; 937; 1,120 | 0.37; 0.33; 0.31; 0.32; 0.31; 0.33 | 28; 30; 33; 29; 30; 17 |
| | Now | 1,257; 1,455; 1,372; 1,416; 1,266; 1,430 | 0.34; 0.40; 0.39; 0.49; 0.42; 0.41 | 14; 14; 10; 14; 22; 33 |
| Only a reader | 42a1f311 | 1,216 | 0.32 | 12 |
| | Now | 982; 1,192; 1,126 | 0.31; 0.34; 0.35 | 10; 11; 12 |

An earlier run on a busy disk had suggested that the writer with hosts had regressed, with 664 to 1,021 commits a second against 1,020 to 1,385. It has not: every round above is faster than every round of 42a1f311.

With 5,000 commits, on eight reserved cores of a lightly loaded machine, the backlog from hosts applied at 18,000 to 46,000 a second, and at 24,000 to 45,000 with 42a1f311. The slower rounds
include 60 to 130 ms in which the opening verifies the file. After the opening, the rate was 31,000 to 43,000.

## Where the time goes

A writer's commit with hosts takes 0.37 ms once it is compiled, against 0.20 ms for plain SQLite on the same disk, which is the limit. Its thread's CPU time, with 5,000 commits per round:

| Step | Share |
| --- | --- |
| The store's commit, with the fsync | 39% |
| The pass that sends the entry, with waking the network thread | 19% |
| Capturing and encrypting the change | 12% |
| The statement | 9% |
| Reading the gate record for its backup | 5% |
| Waking the thread that signs | 5% |

The wall time of the group's executor during a backlog, before the change below:

| Step | From a host, 26 us per commit | From a member, 55 us |
| --- | --- | --- |
| Parsing and signatures | 10% | 47% |
| Appending to the log | 31% | 11% |
| Decrypting and merging | 30% | 14% |
| The store's commit and the pass | 20% | 21% |

## Options

The writer was parked for 47% of its time, so the hand-over of its commit to a worker looked like the cause of its rate. That was a wrong guess: most of that time the worker runs the commit and its fsync.
One process alternated the variants 15 times, for 400 commits each, on eight reserved cores of a busy machine. Cells are commits per second, as the median and about the middle half.

| Variant | With hosts | Only a reader |
| --- | --- | --- |
| Unchanged | 2,673 (2,286-3,178) | 2,175 (1,876-2,210) |
| The writer overtakes the executor's tasks for 2 ms | 2,823 (2,424-3,045) | 2,339 (2,062-2,484) |
| It spins for 0.3 ms before a hand-over | 3,083 (2,697-3,218) | 2,139 (1,888-2,279) |
| No read of an unchanged gate record | 2,719 (2,699-3,058) | 2,197 (1,978-2,311) |
| All three | 2,814 (2,597-3,099) | 2,495 (2,364-2,609) |

Each alone is within the noise, and all three gain 5 to 15%. That does not repay a second kind of ownership in `SerialExecutor`, or a spin on a phone. They are in [a prototype](../prototypes/writer-hand-over).

For a member's backlog, the executor now appends each run of 16 entries once its signatures are verified, while other threads verify the later runs. In alternating rounds of one process, 5,000 commits on eight cores
took 211, 214 and 211 ms instead of 275, 221 and 198 ms, and 3,000 on four cores 208, 186 and 192 ms instead of 253, 205 and 189 ms. That is far less than the 41% for which the executor had verified or waited, and close to the noise.

## What stands in the way

- A member's entries each need an Ed25519 check, which is most of the backlog's CPU time. A host's run needs only its last one. The same shortcut for members would let an author hide an invalid
  signature inside a run. Verifying a batch by one equation needs curve arithmetic that Bouncy Castle does not expose.
- A large backlog is replaced by the current snapshot if that has fewer bytes (`SmallerSnapshot`), and the reader then compares all of its rows with it. On eight reserved cores of a busy machine, alternating twice,
  10,000 commits from hosts applied at 17, 20, 15 and 45 thousand a second, and at 37, 29, 46 and 33 thousand with that rule disabled. It stays, because loopback is its worst case: it costs about 0.3 s here,
  and by estimate saves more than a second at 5 Mbit/s. A sender that knew the path's rate could choose by time instead of bytes.
- Merging consecutive commits as one batch is untried, and could save at most the 30% of the merge.
