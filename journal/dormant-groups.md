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
| Which hosts watch? | A majority, which shares a host with every replicated entry's majority; after 3 s [all](bugs/dormant-group-misses-writes.md). | One host: it would have to prove that it is in sync with the others, so the loss of any host would open all groups of all devices. |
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

## A host that needs a snapshot

A join waits if no host has a snapshot that its invitation allows, and a host can ask only a writer with a session. If all writers were dormant, the join waited for the next change or refresh. Now
`WriterRequest` makes the host report the group as changed to the writers' watches, present and later ones, until one of them has a session or the need ends. The message is the existing one, so devices
need no change, and their doubling delay bounds the cycle if no writer can build. A message of its own would have saved nothing, because the device must open the group either way.
The protocol's two halves have tests in virtual time; no test on sockets loses a snapshot.

## The fault test

`rig fault-test --rarely-used-groups 30` gives every device that many further hosted groups. To check the test, a build whose hosts never report a later change was run with 24 groups.

| Version of the test | That build |
| --- | --- |
| Rare writes during the ordinary rounds, and no probe before the deadline | Passed. Each round has a partition, a device without hosts opens its groups, and its next watch compares the digest anew. |
| Also a phase with only kills, whose writes continue after the restarts | Failed with three late groups. |

With the real build, seeds 11, 12 and 13 had no violation: 8 devices in 4 processes, 30 such groups, 10-300 ms of delay, and 120 s each on a busy machine. Together they had 3,116 acknowledged writes,
27 kills of devices, 13 of hosts, and 8 erased or restored disks. At least 18 of the kills hit a process with dormant groups. Seeds 11 and 12 had first ended with an error of the test, which expected a dormant group on a device that it had erased.
Seed 14 had no violation either.

## Not done

- Groups without hosts, and groups with a member that listens on a port, always stay open. They would need a watch between members.
- A device that starts offline opens every group that has a member at a relay, because it cannot tell its own outage from that of the hosts.
- The simulator runs the engine without `GroupRegistry`, so it has no dormant groups. `GroupWatcherTest` covers the protocol in virtual time, and `DormantGroupsTest` and the fault test the rest on sockets.
- A snapshot that would only shorten the log's tail opens no dormant writer. It waits for the next writer with a session.
- Hosts' overload control does not count watch requests.
