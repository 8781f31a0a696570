# What the correctness fixes cost a join

The fixes since c2f66d6c changed the gate, the sync messages and the rate control. Commits c2f66d6c and 77bfb57e ran
alternately, three times each, on 16 cores of a virtual machine for each link. Each run has 20 joins of 20,000 rows from hosts:

```sh
bin/dundb rig bench join --link LINK --donor hosts --rows 20000 --load-batch 20 --joiners 20 --batch 20 --groups 1 \
  --start-interval-ms 600 --warmup-joins 10 --donor-warmup-joins 20
```

The figures are join times divided by the budget, which is 1.22 s on `broadband` and 4.62 s on `worst`.

| Link | Commit | Median of each run | Slowest of each run |
| --- | --- | --- | --- |
| `broadband` | c2f66d6c | 0.70, 0.70, 0.69 | 0.71, 0.73, 0.75 |
| | 77bfb57e | 0.70, 0.72, 0.72 | 0.71, 0.80, 0.87 |
| `worst` | c2f66d6c | 0.93, 0.94, 0.94 | 0.94, 0.95, 0.96 |
| | 77bfb57e | 0.94, 0.94, 0.94 | 0.94, 0.94, 0.95 |

The last run on `worst` was repeated on an 8-core machine: the original had no result yet when its machine was stopped, although
the runs before it had needed less time.

The medians differ by at most 0.03 of the budget. On commit ad9b7249, a whole run of both links, with its start-up and loading, took
391-410 CPU seconds instead of 377-386. Relayed donors, other sizes, SQL throughput and idle traffic were not measured.
