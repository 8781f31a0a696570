# One-row commits with peers

## Goals

One writer with peers should commit at a third of plain SQLite's rate, and a backlog of one-row commits should apply at 30,000 a second. Neither is established,
and no change has been aimed at them yet. This entry has the measurements from which to start.

## Measurements

`rig bench commits --rounds 2 --commits 5000`, alternating with 42a1f311 at about commit 95768061, on eight reserved cores. The writer, the reader and the hosts shared one disk with other
jobs, so plain SQLite itself ranged from 1,800 to 5,300 commits a second. Cells list single rounds. A backlog's time includes the opening of the reader's device.

| Peers | Build | Writer, per second | Share of SQLite's rate | Backlog, thousands per second |
| --- | --- | --- | --- | --- |
| Three hosts and a reader | 42a1f311 | 1,086; 1,108; 1,020; 1,385 | 0.21; 0.25; 0.25; 0.34 | 24; 23; 23; 21 |
| | Now | 771; 1,021; 664; 867 | 0.30; 0.33; 0.18; 0.24 | 27; 8; 18; 17 |
| Only a reader | 42a1f311 | 926; 1,783; 1,344; 2,055 | 0.52; 0.48; 0.39; 0.63 | 16; 16; 13; 15 |
| | Now | 1,109; 1,693 | 0.27; 0.38 | 14; 16 |

With hosts, the writer's rate was lower than that of 42a1f311 in both pairs, but so was plain SQLite's. Repeat this on an idle machine before anything else. An earlier run with backlogs
of 10,000 commits from hosts reached 15,000 a second in its first round, and 37,000 to 38,000 in the next three.

## Where the time goes

A wall-clock profile of that earlier run:

- The writer spent 47% of its time parked. It finds the group's executor busy with an acknowledgement and its pass, and then hands its commit to a worker, which costs two thread switches.
  A short spin before that hand-over is untried.
- Of the commits that ran on the writer's own thread, the fsync took 57%, and the pass that sends the entry 13%.
- A member's entries each need a signature check, unlike a host's. Decoding the author's public key for every entry takes 13% of that check.
