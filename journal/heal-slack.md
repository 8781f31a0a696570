# Slack in the heal budget

## Problem

On the UDP transport, 31 of 24,000 new seeds had a late heal. Fixes for single seeds had not lowered that rate, because a
seed's history changes with the code. The simulator now prints the distribution of the slack, and writes the traces of
the near misses. Two thirds of those traces had 900 ms on every link, and `--min-delay 900` selects that quarter of the seeds.

Each trace was followed along the path of the last write. Of the first 38 late heals, most had two or three of these causes
(model-labelled, so the counts are approximate):

| Cause | Heals | Cost |
| --- | --- | --- |
| UDP is blocked, and a dial tries TCP only in its third round | 15 | 1.75-5 s |
| A link is cut at the heal, and must first be suspected | 12 | 2.3-5 s |
| The responder needs a membership proof | 9 | 1.8 s |
| A device divides its rates although its links are separate | 8 | Up to 9 s |
| A `receive_limit` holds back the only working source | 4 | 1.8-7 s |
| An opening has only a hash | 3 | 1.8 s |
| A substitute snapshot was invalid | 3 | 10 s |

## Changes

| Change | Gain, in its directed test or trace | Test |
| --- | --- | --- |
| A **stall**: after data, a long path pings every 450 ms, and reports 1.45 s of silence. Sync keeps the session, and dials its other peers. | Failover after 1.0-2.4 s instead of 2.3-4.2 s | `FailoverTest` |
| A stalled peer is dialed again, on a new session. Over TCP, the old one first opened a connection, only to receive a reset. | 2.7 s | `FailoverTest` |
| TCP stalls as early as UDP, until a connection of the machine has resumed after a stall | 1.5 s | `LivenessTest` |
| TCP joins every new dial after 250 ms | 1.75 s | `FirewallTest` |
| Every first attempt is padded. An unpadded one allowed less than the frontier of 14 devices. | 1-1.8 s | `DialingTest` |
| Tips instead of a hash in a dial's first 2.5 s after a fault | 1.8 s | `FailoverTest` |
| The sum of all acknowledged bytes bounds the uplink from below, and so limits the divisor of the rates | Six transfers of 600 KB: 9.0 s instead of 19.9 s; on one shared link 33.5 s as before | `SharedUplinkTest` |
| A measured rate lasts 32 round trips, if that exceeds 10 s. Each new train overflowed a short queue. | 60 KB at 1 Mbit/s: 1.4 s instead of 3.1 s | `RateLifetimeTest` |
| A device bridges split hosts without a further delay if the other host answers its first attempt | 300 KB: 7.7 s instead of 11.3 s | `FailoverTest` |
| Either end bridges two trees in the end. A device ranked a host that it did not know last, so each end waited for the other. | That heal never ended | `FailoverTest` |
| A session that was never confirmed does not become a source | 1.8 s instead of 4.8 s | `FailoverTest` |
| A passive session does not repeat its active sibling | Half the bytes | `FailoverTest` |
| An active session may repeat 2 MB, divided by the number of tips, rather than wait | Not measured by itself | |
| A failed snapshot build is retried after 50 ms, with backoff | 10 s | `DeletedValuesTest` |
| An idle device of a hosted group searches if it finds no upstream, and an active tree dials all of a few absent members | 30 s or more | `FailoverTest` |

Three rules only covered slow TCP reconnects. The 1 s delay before a switch of upstream is gone. The 5.5 s wait for an upstream
that others reach is now one attempt of 2.5 s. The bridge delay is 1.1 s instead of 2.2 s, except below a host.

## Results

These are late heals per run. The simulator gained large commits and other features in between, which also made heals harder.

| Build | Any seed | Seeds with 900 ms on every link |
| --- | --- | --- |
| Before (ba751ef0) | 31 of 24,000 | |
| With the uplink's bound, the rebuild's backoff and the idle search (22c5d19f) | 30 of 30,000 | |
| With stalls and the TCP race | | 40 of about 15,000 |
| With padding and the redial of stalled peers; now with large commits | | 28 of 12,456 |
| With the shorter wait for an upstream, longer-lived rates and fixes of the TCP paths (18995408) | 6 of 13,000 | 13 of 12,515 |

The two rules for bridges came later, and were measured only by their tests.

## What failed

- **Suspecting sooner** (reasoned). After a NAT rebinding the initiator hears nothing for a round trip, so any shorter
  timeout ends working sessions. Hence a signal that ends nothing.
- **Pings every 333 ms** exceeded the packet limit of the change to background mode by one.
- **Pings during the peer's transfer** would detect a cut in the middle of it. But 150 transfers on one 5 Mbit/s uplink
  then took 67 s instead of 57 s, and 75 s with pings in the first 5 s only.
- **The stall made a heal of 24 members send 67-80 MB instead of 44 MB.** The fallback hosts were now dialed a second
  before the first host, so their probes had another phase, and they answered first. Later rounds now share one grid.
- **No wait at all for an upstream that others reach.** A returning member then fetched its 1 MB twice.
- **The stall and the TCP race alone gained little:** 40 late heals in about 15,000 runs at 900 ms, 29 of them with blocked UDP.

## Not built

- **A proof in the opening message.** In about half of the traced cases the caller had a cursor, because the responder was a
  clone or restored, so it could not have known. The proofs had 1-22 KB. At 3% of loss, an opening of seven packets needs
  a second attempt one time in five, which costs about as much as it saves.
- **Naming the sequences that a snapshot hides** would prevent a false assumption, in about one late heal of 25.
- The redundancy window stays. Without it, every failover would wait for the bridge delay and a round trip.

## What remains

No single cause dominates. The budget counts a backlog once, but each hop stores a large commit or a snapshot before it
forwards it, and a snapshot can be much larger than the writes that the receiver lacks. On 1 Mbit/s links that alone can take the
whole slack. Over TCP at 900 ms, a stall, a dial and four hops leave none either, and one loss or proof is then too much.

- A restarted host first waits 4 s for each other host that it cannot reach. That wait protects against stale answers, and was left alone.
- The bound of the uplink is only what the device has recently sent. A root with 14 transfers on separate 1 Mbit/s links can
  therefore still send 16 KB/s on each (seed 1001806, 25 s against a budget of 18 s).
- Two machines that dialed each other send the backlog on both sessions while both are active. In seed 1206852 on commit cfd59d04,
  those copies shared one 1 Mbit/s link (18 s against 14 s). Only a passive session waits for its sibling.
- In seed 1215603 on that commit (18 s against 12 s), a device's only path was a host with an empty disk, which answered it after
  10.4 s, once it had caught up. The device had opened with a frontier hash, so its tips took another 3.1 s, behind 45 KB of its own writes.
