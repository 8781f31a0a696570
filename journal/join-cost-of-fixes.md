# What the correctness fixes cost a join

The fixes since c2f66d6c changed the gate, the sync messages and the rate control. Commits c2f66d6c and ad9b7249 ran
alternately, three times each, on a 32-core AMD EPYC virtual machine. Each run has 20 joins of 20,000 rows from hosts:

```sh
bin/dundb rig bench join --link LINK --donor hosts --rows 20000 --load-batch 20 --joiners 20 --batch 20 --groups 1 \
  --start-interval-ms 600 --warmup-joins 10 --donor-warmup-joins 20
```

The figures are join times divided by the budget, which is 1.22 s on `broadband` and 4.62 s on `worst`.

| Link | Commit | Median of each run | Slowest of each run |
| --- | --- | --- | --- |
| `broadband` | c2f66d6c | 0.72, 0.69, 0.70 | 0.85, 0.77, 0.77 |
| | ad9b7249 | 0.69, 0.69, 0.70 | 0.80, 0.72, 0.77 |
| `worst` | c2f66d6c | 0.93, 0.94, 0.94 | 0.95, 0.97, 0.96 |
| | ad9b7249 | 0.94, 0.93, 0.93 | 0.95, 0.94, 0.94 |

Neither the join time nor the received bytes rose measurably. A whole run of both links, with its start-up and loading, took
391-410 CPU seconds instead of 377-386. Relayed donors, other sizes, SQL throughput and idle traffic were not measured.
