# The time of `.ci/run`

## Problem

The script took 14.5 minutes and 52 CPU-minutes on 8 cores, and had never run on 2. Modules and test classes ran one after
another. In a profile of 100 simulator seeds, the JIT compilers had 56% of the samples, and nearly all of that was the
optimizing compiler. Every JVM of the build is that short-lived.

## Changes

- Maven, the test JVMs, Javadoc and D8 use only the first compiler tier.
- Tests run in one JVM per two cores, and independent modules build in parallel.
- Javadoc omits the classes that are generated from `.proto` files.
- The regression seeds run from a shared queue, because a few of them take most of the time.

No test, seed or timeout changed.

## Results

Single runs on a machine whose other work kept the load average between 14 and 48, so CPU time is the comparable figure.
The tests also grew between the rows. The changes were not timed singly.

| Build | Cores | Elapsed | CPU |
| --- | --- | --- | --- |
| Before, with an unknown load | 8 | 14 min 26 s | 52 min |
| The first tier for Maven and the tests | 2 | 28 min 48 s | 37 min |
| All changes | 8 | 13 min 37 s | 31 min |

The run on 2 cores had no timeout. Its two failures were faults of that commit, and D8 took 160 s of it.

The largest remaining cost is `SimulationTest` (230 s in the last run), which runs every seed that has ever failed. The
modules form a chain, so only three of them can build at once.

With large commits in the simulator, `SimulationTest` had not ended after 240 s on 8 idle cores. With the optimizing compiler and the
parallel collector it takes 100 s, so the rig's tests use those. All modules now run three test JVMs per four cores.
The Maven build then took 9 min 11 s on 8 shared cores.
