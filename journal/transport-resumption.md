# Resuming a transfer after an outage

## Problem

In a fault test on packet-level links, two joiners of a group of 140 KB needed 15.7 s after the heal. In virtual time, a join of 1.5 MB at
5 Mbit/s and 900 ms took up to 47.7 s after a stall of under 4 s. The floor is the wait for a probe (up to 1 s), a round trip that
tells the sender what was lost, one more delay, and the transfer: 3.7 s plus the transfer.

## Causes

Packet traces of the slowest cases showed these, in the order of their cost.

1. **Each packet of the outage counted as congestion.** Heavy loss shrinks the window to what the latest round trip delivered, which
   was nothing. It fell from 1 MB to four packets, and then grew by 1/32 per round trip. A longer outage was harmless, because a
   suspected session measures its path anew.
2. **Retransmissions had no repair symbols**, because those were lost with them. At 3% of loss, a flight of 90 retransmissions loses one
   with a probability of 94%, and each such round costs 1.8 s.
3. **A transfer started at 2 Mbit/s** unless the handshake's answer was a train. In a heal, the host has nothing to send at that time.
4. **Answers that waited for an address validation counted as transfers**, and divided a device's uplink. After a heal, a device has many
   such answers to members that have already cancelled their dials. Its upload to the host ran at 0.5 Mbit/s.

## Changes

Virtual time, ms from the heal to the last byte, p50 / p90 / worst of 100 cuts of 0.2-4 s in a download. Each line includes those above it.

| Change | `mobile`, 150 KB | `mobile`, 1.4 MB | `worst`, 150 KB | `worst`, 1.4 MB |
| --- | --- | --- | --- | --- |
| None | 913 / 1,228 / 2,825 | 1,555 / 2,375 / 5,290 | 4,994 / 5,796 / 7,442 | 8,345 / 9,217 / 10,669 |
| An outage is one loss event (`OutageDetector`) | 891 / 1,162 / 1,346 | 1,555 / 2,283 / 3,287 | The same | The same |
| A lost repair symbol is replaced while its block is undelivered | 866 / 1,155 / 1,346 | 1,594 / 2,287 / 3,371 | 3,381 / 3,846 / 4,875 | 5,423 / 5,861 / 6,585 |

The first change does nothing on `worst` here, because a cut also discards the packets in flight, and the session is then suspected. It matters
when those packets arrive: a stall of 0.8 s on `worst` went from 7.8 to 4.5 s with both changes, and one of 145 ms on `broadband` from 3.3 to 0.6 s.
The join above now takes 9.1 s, and the slowest of its 60 cases 9.9 s.

| Further change | Case | Before | After |
| --- | --- | --- | --- |
| Start at half of the rate last measured to that peer and address (`RateHistory`) | 400 KB on `worst` after an idle minute, beyond the round trip | 1,627 | 339 |
| | Mean of 40 heals of 10 members on `worst`, 600-1,100 commits | 5,527 | 5,130 |
| An answer that the amplification limit has stopped is no transfer | 200 KB on `satellite` beside 20 such answers | 3,029 | under 2,075 |
| | Mean of 15 heals of 40 members; within the noise | 6,012 | 5,970 |
| A dial keeps its streams for its first round trip, although the peer's own dial has succeeded | One message at 900 ms, dialed 0.4 s before that | 3,400, by calculation | 1,800 |
| | p99 of 400 interrupted joins of 150 KB | 6,518 | 6,386 |

[Rate control](transport-rate-control.md) had dismissed Careful Resume, because a padded reconnect measures its path. That holds only if the
responder already has the backlog.

## Options that were only reasoned about

| Option | Why not |
| --- | --- |
| Ignore an outage's losses entirely | A shaper that releases its tokens at long intervals would never slow the sender. |
| Measure the path anew after every outage | It discards a good rate for a round trip, and raises the rate of a sender whose window was small for a reason. |
| Repair symbols for every retransmission | Most retransmissions on `worst` duplicate a segment that the block's symbols restore. Two symbols for each would add 6% to every join. |
| Retransmit at the first packet from the peer, without waiting for an acknowledgement | It gains one delay, but a one-way cut delivers such packets for 30 s. A new dial is no faster either. |

## What remains

A cut before the donor's session is confirmed ends that session after 6 s. The joiner learns of that from a reset, one round trip after the heal,
and starts again: 6.5 s on `worst`. Dialing beside every suspected transfer would save that round trip, and double a cut-off joiner's attempts.
