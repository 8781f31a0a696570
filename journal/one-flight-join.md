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

After 300 ms, or at once when the first donor refuses the connection or parks the request, the joiner
dials the others *without* a request. If one of those completes its handshake while the first, which
started earlier, has not, the first is slower or dead, and the other gets the request. A paused donor
costs 300 ms and one round trip at any delay. The price is up to three idle handshakes for each join on
a link slower than 75 ms.

## Relieving a founder on a slow uplink

The first rule redirected joiners once two transfers were older than 3 s. It failed its test (30 joiners
in 6 s, 400 KB each, a 100 KB/s uplink, limit 30 s): 15 transfers had started before the first one looked
slow. `TransferWindow` now limits the bytes in transfer like a congestion window, starting at 2 MB. Past
it, the donor parks the joiner and names two synced members.
