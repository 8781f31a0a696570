# Neighbors on hash rings, and ranges that the receiver pulls

This replaces the [forest of upstreams](topology.md), its [member search](member-search.md) and its
[rationing of backlogs](backlog-sources.md). Commit 42a1f311 is the last with those.

## Problem

Without hosts, all devices chose one root, kept passive sessions, and activated them by timers. The root's uplink carried each commit
once per member. After a partition, senders guessed what a receiver would get elsewhere, by 67 constants. Forty devices that were isolated for 20 s
needed 13 to 22 s, and 7% of those bytes were useful. The last entry of such a heal spent 3.9 s withheld by policy and 3.6 s waiting for a session.

## Design

| Question | Choice | Why |
| --- | --- | --- |
| Who are the neighbors? | The first connected successor on each of three rings, all distinct; about six sessions with the predecessors | No election and no agreement: each side of a partition closes its rings by itself. With distinct neighbors, fewer than four devices never stop searching. |
| How do two sides meet? | Each device keeps dialing the members that it has skipped | Every absent member has up to three callers, whatever the size of the group. An isolated device has skipped everybody, and so dials everybody. |
| What if reachability is not transitive? | In groups of 8-64 devices with direct addresses, neighbor lists are flooded, and everybody dials whom they do not reach | See below. |
| Live entries | Pushed on every session, within a credit | An offer costs 2.7 s per hop at 900 ms, and the duplicates hide a lost packet's 1.8 s. |
| A backlog | Offered; the receiver requests each range from the first peer, and tells the later ones what to skip | Pushing 300 s of writes to every neighbor took 27 s. |
| Causal order | A skipped entry is an assumption, and the receiver holds that stream until it has the entry | Entries name no parents of other authors, so only a sender's log order says what one depends on. |
| Hosts | A session stays passive while hosts that reach each other connect both ends | One dead host looks like a partition. Flooding then would multiply a fleet's traffic during each upgrade. |

**Why waits cannot form a cycle.** Requests are numbered. A range's skip list names only earlier requests, applies only to the part of the log
that this request adds, and a batch ends where its range does. A range that skips nothing never waits, so anybody may wait for it.

## Results

`rig bench group` with its defaults: virtual time, 900 ms, 3% loss, uplinks of 5 Mbit/s, 40 devices, 20 commits/s. A time is that of the last device, and
bytes are a multiple of the minimum. The forest is commit 255a23d8. [rig.md](../docs/rig.md#group-benchmark) has the targets.

| Case | Forest | Rings |
| --- | --- | --- |
| All isolated for 20 s | 12.8-14.2 s, once 22 s; 14x | 7.9-9.0 s; 12.8-14.4x |
| All isolated for 300 s | 34.5-34.8 s; 5.5x | 17.4 s; 2.0x |
| Halves | 4.6-4.9 s; 5.5-6.6x | **6.4-7.7 s; 7.4-8.3x** |
| Each commit: bytes | 3.4-3.7x | **8.0-8.7x** |
| Each commit: median and greatest latency | 2.1 s; 6.3-8.2 s | **2.7 s**; 4.9-5.8 s |
| Sent in 30 s of load: median and busiest device | 0.5 MB; 16-17 MB | **1.9-2.3 MB**; 2.4-2.8 MB |
| Each commit with 5 devices: bytes; median latency | 3.9x; 1.8 s | **6.8x**; 0.9 s |
| Idle with 20 offline, a minute: median and busiest device | 1,440 KB; 6,900 KB | 33 KB; 191 KB |
| 300 devices with 270 offline, isolated for 20 s | 11.9-13.0 s | 6.2 s |

The rings trade total bytes and one or two hops for the absence of a root. Where the bytes go, in percent:

| Phase | Useful | Duplicates | Repair symbols | Retransmissions | Headers | Other |
| --- | --- | --- | --- | --- | --- | --- |
| Load | 11 | 48 | 15 | 5 | 9 | 12 |
| All isolated for 20 s | 7 | 36 | 18 | 16 | 14 | 9 |
| All isolated for 300 s | 48 | 11 | 14 | 6 | 10 | 11 |

Seeds differ by over 1 s and 3x, so one seed cannot judge a change: seed 1 moved from 7.5 s to 9.0 s between two versions whose seeds 2 and 3 differed by 0.1 s.

## Second pass

Each row adds to those above it. Times are those of the last device, for seeds 1 and 2.

| Change | Case | Before | After |
| --- | --- | --- | --- |
| **An outline precedes a large summary.** A probe of 430 bytes allows one packet until its address is validated, so a summary of over 14 tips took 2.7 s instead of 0.9 s. | Halves | 7.0-7.2 s | 5.2-5.4 s |
| **A commit omits its author, key id and parent** (`CommitSlots`) | Bytes per commit; per heal of isolated devices | 7.8-8.0x; 8.4-9.3x | 6.8-7.0x; 7.4-7.5x |
| **A sender keeps a session whose offer may have been requested.** Its end made every stream restart that had skipped the range. | 6,000 commits in isolation, seed 1 | 18.1 s, 17 restarts | 15.4 s |
| [A backlog is sent on one of two crossing dials](bugs/backlog-on-both-dials.md) | One author's 450 KB at 1 Mbit/s | 15.3 s | 8.7 s |
| A device keeps or starts dials to the other hosts while a distant upstream has not replicated its writes | Regression seed 38619 | 9.5 s | 8.0 s |
| **At most 128 KiB are pushed while an offer is open** | 24 devices with 100 KB each | 111 MB | 94 MB |

Where the time goes when 40 isolated devices heal in 8.2 s; the limit is a probe, its answer and one hop, 3.2 s:

| Seconds | What happens |
| --- | --- |
| 0-1.4 | The next probe leaves, and arrives |
| 1.4-4.1 | Outline, summary, first commits: three more one-way trips, two of them for the address validation |
| 4.1-7.0 | Three more hops; half of the devices are done |
| 7.0-8.2 | A tenth of the devices wait for a retransmission, and the last for two |

After 300 s, 2.6 MB per device need 4.2 s of each uplink, but the uplinks are busy only half of the time: each of three waves waits 1.8 s for its offers and requests.

| Tried | Result |
| --- | --- |
| No offer while the granted ranges occupy the uplink for over a round trip, or half of one | 18.5 s and 18.6 s against 18.1 s. The offers that overload a device leave before the first request arrives. |
| No push at all above 32 KiB while an offer is open | 78 MB, but 10.3 s instead of 9.9 s |
| Neighbor lists only on sessions without an open offer, or once a second | A member on 64 kbit/s dialed more peers, and took up to 66 s instead of 23 s. |
| Letting a relayed session answer a probe with more than one packet | Not built: the relay applies the same limit. |

**Two tests are marginal.** `SlowMemberTest.slowDownlinkNeedsOnlyTheTransferTime` takes 22.3 s of 22.5 s, and nine of ten other seeds take up to 48 s: the transport sends the source's backlog 2.6 times
into a queue of 16 KB. `LargeGroupTest`'s 24 isolated devices take 9.9 s of 10 s. Any change on the wire can tip either, and neither says much about that change.

**Over `wss`,** 40 isolated devices on real processes took 14.5 and 20.0 s, and halves 9.7 and 10.3 s, on eight cores of an overloaded machine. [A later trace](transport-tcp-heals.md#without-hosts) explains them.

## Third pass

**The 300 s isolation waits for one uplink.** In seed 1, each device's sent bytes per second show this; the percentages are of its 5 Mbit/s.

| Seconds | What happens |
| --- | --- |
| 0-3 | Probes, outlines and summaries; most uplinks are below 50% |
| 3-6 | Each device sends its own commits, and waits 1.8 s for the requests of its first offers |
| 6-8 | The second wave fills most uplinks |
| 8-13 | The third and fourth; half of the devices are done after 12.9 s |
| 13-17.5 | The device that had the most to offer was asked by all its neighbors. It sends 8.1 MB, which take 13 s, against a median of 3.7 MB. Nearly all other uplinks are idle. |

With the mean of 3.9 MB on every uplink, and no pause after the first 3 s, the heal would take 10.1 s. Half of those bytes are useful; 14% are repair symbols, 9% duplicates and 7% retransmissions.

| Tried | Seeds 1 and 2: median; last |
| --- | --- |
| Unchanged | 12.9, 12.9; 17.5, 15.1 |
| [The receiver moves its requests from a slow source](../prototypes/slow-source-replacement) to a neighbor with the same offer, if its downlink is less than half full | 14.3, 13.2; 17.5, 16.1. Duplicates rose to 12-15%. |

A move needs a second to measure the rate and 1.8 s for the request, while the former source keeps sending what it has queued. The rest needs offers of ranges that are still expected, which was not built.

## What failed

- **A random non-neighbor every few seconds** was the plan for links that the rings do not use. It was not built: with 21 devices it finds a sole link within
  10 s less than half of the time, and an idle group would never fall silent. Link-state lists find it at once and cost nothing while nothing changes. They are keyed by
  the process's instance, so restarts and clones need no version on disk. Hop counts were considered too, but cannot tell when a direct session is no longer needed.
- **Letting every author send to all 39 members** after a long isolation looks optimal: one hop, and one upload. Keeping the probes for that made the heal 34.5 s instead of
  20.3 s. The 39 first flights of 48 KB overflowed each uplink, and 28% of all bytes were retransmissions.
- **Batches that spanned two ranges** made streams wait for later requests. They gave up and restarted 150 times in one heal, which took 23.9 s; 20.3 s without that.
- **A restarted stream that skipped again** depended on streams that were about to restart too. Requesting everything from it, and letting the others wait for that, gave 14.9 s.
- **Closing the second session of two devices that dialed each other** from one side discarded the batches that were waiting on the other.
- **An author that sends at once** repeats the entries of others that precede its own, and duplicates a backlog that a neighbor has already offered. It now does so
  only while the whole backlog is its own, and no peer has confirmed it.
- **Cancelling a source after 0.6 s of silence** helps a slow author, but thrashes on a slow downlink. The timeout starts at 1.5 s and doubles.
- **Hosts that always pull** added 1.8 s to each hop of a partial heal (seed 38619: 13 s instead of 8 s), and would have needed the engine for every reconnect.

## Not tried

- **Offering a range that is still expected** could save the 1.8 s of an offer on each hop of a long backlog.
- **Announcing live entries on some sessions** instead of pushing them would cut the duplicates, at the price of a round trip whenever the pushed copy is lost.
- **Sending on the outline alone,** with assumptions for all that it names, would save the first commits 0.9 s.
