# Runs on more than one machine

**Question:** which faults occur less often than once in 1,000 simulator seeds, and does any of them remain on one commit?

A seed takes about one core-second, so 100,000 seeds occupy 32 cores for 52 minutes, and each fix needs new seeds. The
link benchmarks cannot run beside them, because each cell needs cores that run nothing else. Both therefore run on separate
8-core machines that do not talk to each other, one range of seeds or one group of cells each. The first five rounds ran
before this entry was written. Rounds four and five failed 48 of 24,000 and 15 of 14,000 seeds.
