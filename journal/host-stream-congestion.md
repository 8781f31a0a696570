# A congested link between two hosts

## Problem

In [a region](region-runs.md) at half of its peak, 4.5% of the commits took over 15 s for 20 s after the loss of a zone. Two hosts loaded 250 to 430 engines a second, and a healthy one about 25.
At the whole peak, admission stayed at its minimum for about a minute, with two idle cores and no queue delay.

**My wrong guesses** were a stale entry at the old end of the handshake queue, and then the head's refusals of failovers. I counted the cause of each engine load in a local run with a paused host and an outage. There were 9 a second,
a third of them for due snapshots. So the cause needed real links, and the region's counters showed it:

| Per second, on one host | Appends stored | Appends failed | Engine loads | Unsent, MB |
| --- | --- | --- | --- | --- |
| Half of the peak, 19 to 23 s after the loss: a healthy host | 860 | 0 | 27-28 | |
| One of the two | 440-450 | 330-500 | 320-430 | |
| The whole peak, 13 s after the loss | 12 | 707 | 350 | 75 |
| 21 to 53 s after it | Under 50 | 44-485 | 120-260 | 116-143 |

The polls between those two hosts worked throughout. The storm of dials overflows a host's sockets, which the other hosts' packets share, so appends miss their timeout of 8 s. Without a third owner, each such group started its
engine and a session. Those streams take turns with the one replication stream in the same transport session, so the next appends were later still. At the peak the unsent bytes then reached the 128 MiB at which admission control throttles all work.
The order of these steps, and that those bytes were for hosts, are inferred from the counters; I did not trace a packet.

## Options

| Option | Verdict |
| --- | --- |
| **Repeat the latest append on the stream, every 500 ms** | Built, for hosts with many groups. A session cannot be faster than the link that it shares. A refusal still starts one, and so do a failed poll and 60 repetitions. |
| A socket of their own for other hosts, or TCP between hosts | Not built. It is the only option that keeps devices from delaying appends at all. |
| Priority for the replication stream | Not built. The transport has a class for bulk streams, but its selection visits every waiting one. |
| Leave the bytes for hosts out of the unsent bytes | Not built. Commits that cannot be replicated should wait. |

`ManyGroupsTest.appendsThatNoOwnerAnswersAreRepeatedOnTheStream` fails without the repetition. It was not measured by itself under load; the last of the [region's runs](region-runs.md) includes it.

The sender also summed the queues of all ready streams for most packets. With 20,000 streams and 5% loss in virtual time, a running sum took both ends from 143 to 104 µs per packet, in one run each on a busy machine. With 2,000 streams the difference was within the noise.
