# Dormant groups

## Problem

`Device.open` opened and verified every group before it returned. With 200 groups the first write took 7.9 s, and with 2,000 it took 34 s and 8,047 descriptors, against 2.1 s with
one (single runs of 42a1f311 on a busy machine). Closing groups is easy. The difficulty is that a closed group must neither keep a write to itself nor miss one.

## Decisions

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| Which groups close? | The least recently used beyond 12, so 99% of the devices never have a dormant group. | Every idle group: an open one reacts a round trip sooner, and keeps its paths to members. |
| How is a write never stranded? | Only a synced, replicated group without a near deadline gets a record. Its deletion is synced before the file opens. | A flag for pending writes: it costs an fsync per write, and its loss is silent. Here a lost record only opens the group. |
| What if an earlier release writes? | The record holds the file's size and time, and is void beside a WAL. | |
| Which hosts watch? | A majority, which shares a host with every replicated entry's majority. | One host: it would have to prove that it is in sync with the others, so the loss of any host would open all groups of all devices. |
| What does the host check? | Eight bytes of the frontier digest that it already stores, by one read. | Membership: it needs the head record, and the digest is already a secret of the members. |
| What if the hosts are down? | A group with another dialable member opens, as it always did. | Staying closed: members could no longer converge without hosts. |
| What if a host keeps reporting a change? | The delay before the next closing doubles while the digest stays the same. | |
| Timers, such as an invitation's expiry? | The record has the event loop's next deadline, or 7 to 14 days. | |

The digest is an XOR of the tips' hashes, so a writer with many forks could craft a change that keeps it. Dormant members would see that change late: at the next other change, use or refresh.

## Measurements

`rig bench groups --link broadband`, four reserved cores of a busy machine, three starts each; median and maximum. It ran before the last two steps of the next table.

| Groups | First write, s | With one group | All synced, s | Descriptors | Heap, MB | Unchanged sync, KB |
| --- | --- | --- | --- | --- | --- | --- |
| 100 | 0.52, 0.67 | 0.61, 0.67 | 0.80, 0.92 | 41 | 22 | 23.9 |
| 2,000 | 0.70, 0.72 | 0.63, 0.64 | 1.42, 1.47 | 41 | 27 | 286 |

Those starts had one open group. Twelve open ones were not measured. The bytes of 100 unchanged groups, with handshakes and IP headers:

| Step | KB |
| --- | --- |
| First version | 32.9 |
| Calls within 20 ms share a request; a dial with two padded packets instead of four; 8 bytes of the digest instead of 16. Measured only together. | 23.9 |
| The first groups replace that padding; on overloaded cores | 21.8 |
| 40 bytes per group instead of 46, and each call postpones the request, by up to 200 ms in all; five starts on overloaded cores | 14.3, at most 16.1 |

A stress run had two devices with 60 shared groups, with and without a relay, and four threads that wrote to random groups between restarts. A listener saw each remote write
within 0.6 s, and both devices ended with every row.

## Not done

- Groups without hosts, and groups with a member that listens on a port, always stay open. They would need a watch between members.
- A device that starts offline opens every group that has a member at a relay, because it cannot tell its own outage from that of the hosts.
- The simulator runs the engine without `GroupRegistry`, so it has no dormant groups. `GroupWatcherTest` covers the protocol in virtual time, and `DormantGroupsTest` the rest on sockets.
- A host cannot ask a dormant writer for a snapshot. That matters only if every host has lost the snapshot but kept the log.
- Hosts' overload control does not count watch requests.
