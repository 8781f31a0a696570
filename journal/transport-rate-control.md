# Rate control on UDP

## Problem

A join of 1.38 MB on `worst` must leave within 0.7 s of the first acknowledgement, and the next feedback comes 1.8 s
later. So the sender needs the path's rate after one flight. It must also tolerate 3% of random loss, yet back off at a
policer, a queue of five packets, or an uplink that 300 joiners share.

## Design

The first 48 KB leave back to back. The *receiver* measures the gaps between consecutive packets of that train, and repeats
the rate in its acknowledgements, so neither a lost acknowledgement nor the way back distorts it. The window becomes that
rate times (0.95 RTT + 30 ms), and packets are paced at one window per round trip, in bursts of 8 ms.

- The 30 ms let a short path start 25% above its estimate, because it reports a queue quickly. A long one starts below.
- Only gaps within one burst count. The donor can therefore answer each request packet with three at once, and need not
  wait for the whole request.
- The window grows by 1/32 per round trip, and that fraction doubles while the queueing delay is under 30 ms.
- Loss counts as congestion if it comes with a queue, or exceeds 8% of the last 64 packets.

Not built: BBR, whose start-up needs the same jump and whose first version starves CUBIC in a queue of one round trip;
and CUBIC, which reaches 0.13 Mbit/s on `worst` ([transport-choice.md](transport-choice.md)). Careful Resume is not needed
either: a padded reconnect measures the path in its first flight.

## What each rule gains

Virtual time on the links of `TestLink`, without storage: seconds, p50 / p99 of 100 seeds, and the sent IP bytes over the
size. Each line changes one rule, or lists those that changed together.

| Rule | Case | Without | With |
| --- | --- | --- | --- |
| Start at the train's rate, not at 2 Mbit/s with doubling | 1.38 MB, `worst` | 8.16 / 9.41 | 4.27 / 4.32 |
| | 1.38 MB, `broadband` | 1.50 | 0.78 |
| After 100 ms, the rest of a train waits for a report | 35 KB, `narrow` | 2.70 / 2.83, 2.21x | 1.43 / 1.95, 1.33x |
| | 150 KB, 0.2 Mbit/s | 10.7 / 11.6, 1.59x | 7.0 / 7.2, 1.13x |
| A report of one or two gaps may halve the unmeasured rate; heavy loss shrinks the window only to what was delivered; a high report does not speed up the growth | 1.38 MB, `mobile` | 1.63 / 2.86, worst 5.5 | 1.62 / 2.02, worst 2.1 |
| | 1.38 MB, `narrow` | worst 16.0 | worst 13.3 |
| | 1.38 MB, policer, one seed | 8.5, 1.45x | 5.6, 1.37x |
| Transfers to one address share 150 Mbit/s at their start | `school`, 300 in 1 s | 21.9 / 31.8, 1.93x | 23.6 / 27.3, 1.13x |
| | `school`, 300 in 60 s; p99 over the budget | 0.94 | **1.16** |

The last rule is a trade: it costs the minute-long arrival a fifth of its p99, and saves 40% of the bytes of a
simultaneous start.

Later changes, each found by a measurement:

| Change | Case | Before | After |
| --- | --- | --- | --- |
| The median rate over windows of ten gaps, so that a pause distorts few samples | 1.38 MB, `worst` with bursts and jitter | 4.98 / 6.74 | 4.73 / 6.57 |
| After a train that the amplification limit cut short, only a whole train may raise the rate above 1 Mbit/s | 250 rows on `narrow`, real processes | 1.46 / 2.12 | 1.46 / 1.57 |
| Losses from before the first report do not shrink the window | The window at 1 Mbit/s and 900 ms, of 225 KB possible | 106 KB | 215 KB |
| A device divides each rate by its number of running transfers | 150 transfers of 200 KB on a 5 Mbit/s uplink (floor 48 s) | 84 s, or lost sessions | under 60 s |

On 300 random links (20-900 ms, 1-50 Mbit/s, queues of 50-1,500 ms, up to 3% of loss, half with jitter and half with bursts),
transfers of 0.1-1.4 MB took a median 0.73 of their budget, and three exceeded it.

## The train's rate under jitter

1.38 MB, 100 seeds, with [the symbols for bursts](transport-repair.md#bursts):

| Estimator | `mobile`, p99 over the budget | `worst` with bursts and jitter, transfers over the budget | Random links, likewise |
| --- | --- | --- | --- |
| Median over windows of ten gaps | 0.94 | 21% | 3% |
| Mean | 0.89 | 32% | 6% |
| The greater of those two | 0.90 | 16% | 2% |
| Mean without the first quarter | 0.95 | 19% | 4% |
| **Mean without the longest and the shortest gap** | 0.82 | 10% | 3% |

These runs also let a report of 4-11 gaps raise the rate by 2 Mbit/s per gap. That rule gained nothing by itself (0.90 and 21%
without it in the first line), and was removed.

## What failed

- **Subtracting every lost byte from the window.** In theory that leaves the window at what was delivered. But an
  overshoot lasts longer than one round trip, so the window fell to its minimum of four packets. Fast regrowth hid this at
  first and made a policer see 2.03x the bytes; slow regrowth exposed it.
- **Measuring only the last 24 gaps**, because jitter stretches the start of a train. On `worst` with bursts and jitter, 57
  instead of 64 of 100 transfers came within 80 ms of the budget or over it, but on `mobile` one report was twelve times
  the true rate. The meter keeps 32.
- **Encrypting and sending one packet at a time.** On a busy machine with new JVMs, a train on a 20 Mbit/s link reported
  11 Mbit/s. Bursts are now encrypted before they leave, and the receiver reads all waiting datagrams before it handles
  any. Their gains were not measured separately.

## Limits

- At 15% of random loss the controller sees congestion: 1.38 MB at 5 Mbit/s and 100 ms takes 21 / 32 s against a floor of 2.4.
- With 20 ms of jitter on `worst`, the train lasts 19 ms, the most that the amplification limit allows, so its rate can be half
  the true one for the whole join. That costs up to 0.6 s. Guessing higher would cost 1.8 s wherever the queue is short.
- A queue that drops early and stays under 30 ms, or 10 ms after 2 MB, is noticed only at 8% of loss.
