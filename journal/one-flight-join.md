# The one-flight join, and hedging without a delay estimate

## Problem

The join floor allows two round trips: one to connect, one for request and response. A joiner must also
survive a dead or paused first donor, on links whose round trip is anywhere from 0.1 to 1.8 s.

## Decision

The invitation carries each donor's key, so the Noise IK handshake can carry the join request in its
first message. The donor stores the admission and answers with one stream: founding record and target
frontier, staged control records, snapshot, later entries. The stream's initial credit is larger than the
bandwidth-delay product, so nothing waits for the joiner. The joiner installs chunks as they arrive, and
the commit that stores the last entry also opens the gate.

Chunks that are installed ahead of the log are rows that no frontier accounts for. If the joiner ends up
with another snapshot, or none, it clears its tables first. Otherwise it could keep a write that it
can never forward.

## Hedging options

| Option | Why not |
| --- | --- |
| Ask all donors at once | Three snapshot streams share the downlink for a round trip, and host CPU triples. |
| Ask the next donor after a fixed timeout | A timeout above 3.6 s makes failover slow at 50 ms; a shorter one duplicates every transfer at 900 ms. |
| Scale the timeout by the TCP connect time | Behind a proxy or a relay, the connect time says nothing about the path. |
| **Race handshakes, not requests** | Chosen. |

If the first donor refuses the connection or parks the request, the next takes its role. After 300 ms of
silence, the joiner dials the others *without* a request. If one of those completes its handshake while the first, which
started earlier, has not, the first is slower or dead, and the other gets the request. A paused donor
costs 300 ms and one round trip at any delay. The price is up to three idle handshakes for each join on
a link slower than 75 ms.

## Relieving a founder on a slow uplink

The first rule redirected joiners once two transfers were older than 3 s. It failed its test (30 joiners
in 6 s, 400 KB each, a 100 KB/s uplink, limit 30 s): 15 transfers had started before the first one looked
slow. The second rule, `TransferWindow` (commit 6568a6f), limited the bytes in transfer like a congestion
window, starting at 2 MB. On real processes it failed both ways:

- A founder with an unlimited uplink parked joiners, because at 900 ms a transfer looks slow anyway: p99 was
  1.30 times the floor at 20,000 rows, and 1.95 times in a classroom.
- At 5 Mbit/s, 2 MB are a queue of 3 s. And a freed slot went to the oldest parked joiner, which another member
  was about to serve.

`JoinQueue` uses a local signal instead, which needs no round trip: the uplink is busy while three transfers have
bytes that have not left the machine. A request then waits 0.5 s, is redirected to members that joined quickly, and
yields to new requests for 6 s. That removed the first failure (1.04 times the floor), but not the second. The wrong
guess was that snapshots fill the uplink. Sending 300 admissions and first writes to an average of 150 members takes
34 MB, and the minute has 37.5 MB. So `ReliefPeriod` keeps a redirected joiner on its donor for 90 to 180 s.

| 300 joiners, 2,000 rows, 5 Mbit/s founder; one run each | p50 s | p99 s | Slowest s | Founder's KB per join |
| --- | --- | --- | --- | --- |
| `TransferWindow` | 6.4 | 12.8 | 42.2 | 179 |
| `JoinQueue` (eight busy cores) | 6.7 | 17.1 | 40.0 | 157 |
| `JoinQueue` and `ReliefPeriod`, with batched fan-out | 4.3 | 8.8 | 9.9 | 137 |

By itself, in virtual time at 450 ms, `ReliefPeriod` took p99 from 14.5 to 6.0 s, and the convergence of all members
from 92 to 66 s. A redirect costs at least four round trips, which is 7.2 s at 900 ms. The price of the period is one
more hop for those members.
