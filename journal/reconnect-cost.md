# Bytes and time of a reconnect

## Problem

With 2,006 authors, 100 missed commits of 40 KB cost 80 KB at the median and 119 KB at p99, an empty reconnect cost up
to 2,036 bytes, and the catch-up p99 was 216 ms beyond two round trips. The targets are 2 KB and 100 ms.

## The backlog arrived two or three times

The guess was that a large frontier travels with the catch-up. It was wrong: 206 authors gave the same byte counts.
A trace of one device's messages showed the same 38 KB batch from two or three hosts.

A device without an upstream sends its fallback hosts only a frontier hash, so that they send nothing. But connections
fail one after another. A dial that began while one was still open kept its opening message, with a cursor, for the
whole outage. `OutgoingHandshake` now replaces that message when the upstream is lost.

| 2,006 authors, p50 / p99, one run each | Before | After |
| --- | --- | --- |
| Bytes for 100 commits | 79,773 / 119,085 | 40,509 / 40,566 |
| Bytes with nothing missed | 1,828 / 2,036 | 1,424 / 1,748 |

## The time

That run's catch-up was 171 / 351 ms beyond two round trips, on a saturated machine. The next guess, work per author
for each commit, was wrong too: in a profile with 606 authors, the compiler had 64% of the members' samples and
receiving the commits 4%.

The trace showed a device's three dials keeping their offsets from round to round. The benchmark healed within a second
of the previous round's dials, so each waited for its own minimum interval, and a fallback dial could start the clock
before the dial to the first host was due. An outage now lasts at least 1.1 s.
[docs/performance.md](../docs/performance.md) has the result.

## Without hosts

After a fault a device sent each member its whole frontier, of up to 32 tips or 2.4 KB, and got one back. That saves a
round trip when the peer's disk was restored or cloned, which two simulator seeds in 100,000 needed.

| Option | Outcome |
| --- | --- |
| A peer with the same frontier answers without tips | Taken; it costs no round trip |
| At most 16 tips, unless the device has unreplicated entries | Taken; an opening message has at most 1.2 KB |
| No frontier when nothing changed since the last session | Rejected on paper: a restored peer's entries arrive 1.8 s later at 900 ms, and a heal with two more hops takes 10.2 s |
| Shortened tips, which the peer treats as assumptions | Not built: a third kind of holdings, and a mesh would still exceed 2 KB |

The connection on which a device catches up stays below 2 KB. The total does not: up to nine devices form a mesh, both
ends of each pair dial, and any member may be the only one online, so no dial can wait for another's timeout within the
10 seconds of a heal.
