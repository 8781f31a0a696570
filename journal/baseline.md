# Baseline

The baseline is commit `211404358010add6a37bba09bb39ef23e27c14f0`,
the first in which the main job runs end to end. It joins by
replaying the whole log, without snapshots. Later versions are measured against it with the same command.

```sh
bin/dundb rig bench join --rows ROWS --delay-ms DELAY
bin/dundb rig bench join --joiners 300 --arrival-window-s 60 --delay-ms 50-900
```

One run per line, from three hosts, at 20 Mbit/s, in warm JVMs. Single joins (10 per run) had 8 cores of a
32-core AMD EPYC VM and the classroom had 16. Three runs shared the VM, and other load ran during the last
minute of the 20,000-row run at 900 ms. No join was unfinished, and every row check passed.

| Rows | One-way delay | p50 s | p99 s | p99 / floor | Received MB | Donor CPU ms per join |
| --- | --- | --- | --- | --- | --- | --- |
| 2,000 | 50 ms | 0.69 | 0.71 | 2.68 | 0.65 | 205 |
| 2,000 | 450 ms | 2.28 | 2.33 | 1.25 | 0.65 | 523 |
| 2,000 | 900 ms | 4.07 | 4.10 | 1.12 | 0.64 | 953 |
| 20,000 | 50 ms | 4.44 | 4.77 | 5.59 | 6.44 | 580 |
| 20,000 | 450 ms | 5.92 | 6.53 | 2.66 | 6.43 | 1,077 |
| 20,000 | 900 ms | 8.05 | 8.19 | 1.93 | 6.45 | 1,287 |
| 2,000, classroom of 300 | 50-900 ms | 2.35 | 4.17 | 2.58 | 0.75 | 175 |

Donor CPU is the whole-process time of all three hosts, so for sequential joins it is mostly JIT
compilation and idle time, and grows with the delay.
