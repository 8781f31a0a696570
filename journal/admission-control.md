# Admission control

**Problem.** An 8-core host served 1,000 joins a second, and at 1,500 it collapsed and did not recover. Its three defences each missed most of
the load: the accept throttle saw only TCP, the handshake queue only the key agreement, and the limit of 1,024 requests acted after that agreement and
counted no commit. Once its queues exceeded 2 s, appends to other owners timed out and fell back to sessions, which cost several times more.

**Decision.** Work waits in front of the threads, not inside their queues. `AdmissionController` holds handshakes, new streams and the messages of
devices, and releases them in weighted fair order, at a rate that keeps the queue delay at 50 ms. Appends never wait there.
[operations.md](../docs/operations.md#overload) has the classes.

| Question | Choice | Why |
| --- | --- | --- |
| Priorities in the worker pool, or a gate per stream | A gate | A group is serial, so an append would wait behind a device's task of low priority. |
| A limit on concurrency, or on the rate | The rate, by a proportional-integral controller | Most of a join's work arrives a round trip later, or on other hosts. |
| Strict priorities, or weights | Weights | At three times the capacity, commits alone exceed it, and would starve joins. |
| Telling a join from a reconnect before the key agreement | An unauthenticated field | A liar gains only a join's share. Commit 42a1f311 sends none, so its joins count as reconnects. |
| A lower operating-system priority for workers | Not built | It would protect the network threads directly, but starve a host that shares its machine. |

Only the choices were built.

## Measurements

Three hosts with one reserved core each, and a generator with five; 25 ms of one-way delay; an operation is unfinished after 3 s. Each row is **one run**, on a
machine whose other cores were busy, with steal below 0.7 cores. The compilers took 10 to 20% of the hosts' time, and the mix and the hosts' code changed between
the rows, so they show only the shape of the failure. J, R and C are joins, reconnects and commits per second.

| Version | Highest load served in full: J / R / C | Offered | Served | 10 to 15 s afterward | Generator's cores |
| --- | --- | --- | --- | --- | --- |
| Before (eed5cdcd) | 150 / 600 / 600 | 450 / 1,800 / 1,800 | 80 / 251 / 217 | 15 to 28% unfinished | 4.0, saturated |
| Target of 20 ms, newest first | 100 / 400 / 400 | The same | 68 / 77 / 1,409 | Normal | 3.9, saturated |
| 50 ms, with failover and hedged writes (9acc0e92) | 45 / 900 / 900 | 135 / 2,700 / 2,700 | 25 / 76 / 1,183 | 60% of reconnects unfinished | 4.1, saturated |
| Refusal on arrival, and no failover in an overloaded fleet | 60 / 1,200 / 1,200, with 2.5 of 3 cores | The same | 89 / 327 / 1,883 | Normal: p99 230 / 193 / 187 ms | 2.4 |
| Joins with twice the weight, and a longer retry-after (66cf5db1) | Nearly 70 / 1,400 / 1,400, with 2.9 cores | 210 / 4,200 / 4,200 | 148 / 299 / 2,533 | Join p99 497 ms; 6% of reconnects unfinished; commit p99 2.8 s | 2.9 |

The fourth row is about twice the capacity. The last is three times, for 20 s: it serves 104% of the capacity's operations, twice its joins and a fifth of its
reconnects. Commits gain from waiting, because those of one stream share a pass. Recovery within 10 s is **missed**.

Where the hosts' three cores went during the overload:

| | Network threads | Workers | Compilers | Garbage collection | Writer | Packets from devices per second |
| --- | --- | --- | --- | --- | --- | --- |
| Third row | 0.95 | 0.89 | 0.49 | 0.32 | 0.25 | 64,000, and 20,000 dropped |
| Fourth row | 0.74 | 1.03 | 0.65 | 0.25 | 0.27 | 28,000, and 290 dropped |

## Wrong guesses

- **A refusal is nearly free.** It costs about 55 µs, and a refused device then dialed two more hosts, with padding and TCP: 24 packets per offered
  reconnect, where 4 had been expected. On separate machines, one host refused 22,000 dials a second and served 380. So a refusal now says whether
  the other hosts are loaded too, comes on arrival, and its retry-after grows with the overload.
- **20 ms is a safe target.** Compilers and pauses exceed it below the capacity. The refusals that followed caused failovers, which lowered the capacity.
- **The time since a network thread's last short turn is its delay.** On a busy thread it grew for 113 s, and held a host with idle cores at the minimum
  rate. The signal is now the median thread's socket backlog. It still is a duration, not a packet's wait; kernel timestamps would give that.

## What stands in the way

- Commits are never refused, so their backlog after a long overload takes its time: about 10 s after 20 s at three times the capacity.
- Pings and refusals are outside the controller. When they alone fill a network thread, sessions time out, and their devices add to the storm.
- A handshake named no group, so the joiners of one group could fill the share of all joins. [retry-budget.md](retry-budget.md) has the fix, and the later retry times.
- `dundb_unsent_bytes` sees a saturated link only for transfers that exceed their first flight.
