# Where a classroom's CPU goes

## Problem

With 300 joiners in a minute, the three hosts together spend 114-135 ms of CPU per join. The target is 16 ms.

## Profile

A sampling profile of 20 s, on contended cores, before the changes below:

| Process | Samples of 10 ms | JIT compiler | Group's executor | Handshakes |
| --- | --- | --- | --- | --- |
| The serving host | 748 | 412 | 111 | 28 |
| One other host | 360 | 220 | 26 | 17 |

The other hosts' handshakes come from hedging: on a link slower than 75 ms, every joiner dials them. In a joiner
process, the JIT compiler took 41% of the samples, signature checks 11% and SQLite commits 7%.

## Tried

- Control records wait up to a second for the next commit when a machine has 100 sessions or more, so that an
  admission costs no message of its own.
- A group that is being joined rebuilds its snapshot every 10 s although it is never quiet. Each commit in a
  classroom's log tail has a different author, so each costs the next joiner a signature check.

They landed together, and were not measured separately. Received bytes fell from 209 KB to 192 KB per join. Donor CPU
stayed within the baseline's range, so they show no gain there.

Rejected: skipping the check of each admission's invitation proof when a host forwards it (40% of the joiner's
signature time). A host could then admit itself and receive a content key.

## Next

Measure on hosts that have served load for minutes, to separate compilation from the protocol's cost; then delay the
hedging dials by the first donor's known round-trip time.
