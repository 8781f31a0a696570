# The simulator on the UDP transport

## Problem

After the transport was replaced, 35 of seeds 1-3,000 failed, and so did five regression seeds. The simulator also had no
faults of single datagrams. It now has `PACKET_LOSS`, `BLOCKED_UDP` and `NAT_REBINDING`, which no heal ends.

## Faults of the product

| Seeds | Fault | Fix | Test |
| --- | --- | --- | --- |
| 320772 | **A lost write.** After a false assumption, a sender offered a substitute snapshot before it announced the restart. The receiver discarded it, and confirmed the position after it. | Announce first. | `DeletedValuesTest` |
| 206973 | To [withhold deleted values](deleted-values.md) from a proved caller, a writer waited for the caller's log even if it had every deletion. The heal took 11.8 s. Sending the old commits took 9.5 s, but reveals the values. | Build the snapshot at once: 10.0 s, at the limit. | `DeletedValuesTest` |
| 303 | A demotion made a drop void after a snapshot's digests were taken, so two correct devices reported `TABLES_DIVERGED`. | Once a drop exists, the compared frontier includes the control tips. | `SnapshotLifecycleTest` |
| 1903, 1941, 2108, 2958 | An opening that had crossed a one-way link counted as a connection, and so did a suspected join transfer. A host then hid an unreachable host from its devices, without end. | The transport reports the confirmation, and the topology uses only two-way sessions. This replaces its own guess, `searching`. | `TopologyTest` |
| 304551, 321906 | A joiner with a corrupt stored chunk failed at each resumption, before it could ask for a repair. | Delete the download. | `UnknownFormatTest` |
| 303381 | Reading its trace showed that a session dies before its search tries TCP. Behind a firewall that passes the start of each UDP flow, that repeated forever. | The next dial opens TCP at once. | `FirewallTest` |
| 300878 | A responder repeated packets on a dead TCP connection, while pings on another kept the session healthy. | Prefer connections without a late packet. | `PathSetTest` |
| 16302, 309062 | In a hosted group, a device cancelled its dials on finding any member. | They linger unless the upstream is a host. | Seed 16302 |
| 29015 | A host's control chain had forked, which caused a false assumption. | Two tips of a control chain are a known fork. | `ForkedControlChainTest` |
| 29015 | At 900 ms a cut took 4.1 s to detect, where the budget assumes 3 s. | Such a path pings each second for 30 s after data. | `LivenessTest` |
| 29015 | Two devices that had dialed each other returned each entry on the other session, which used up its redundancy budget. | Assume those entries, which the peer verifies. | `TopologyTest` |

Seed 3100 was a fault of the virtual network's stand-in cipher. Seeds 987, 1219, 2381, 2600 and 24662 passed after its
fix and a change of the start rate, and were not traced.

## Wrong guesses

- The cut-off budget of `DialPolicy`, the switch delay and the fallback host's hash were suspects. None was the cause in
  these seeds, so none was changed.
- Ignoring unconfirmed sessions made a donor dial each joiner. A new session now postpones that dial by 2 s.
- The first firewall model blocked a link after up to 200 datagrams, often during a heal. That is a new silent cut, which
  the budget does not cover. Firewalls now start before a heal. `FirewallTest` covers the filter of single flows.
- Faster pings stalled a transfer at 2 KB/s, so they pause while the peer announces more data.
- **Faster pings show no gain in bulk.** They cut 1.8 s from seed 29015. But seeds 320,000-325,999 had 3 late heals and 27
  above 8 s before them, and 7 and 32 afterward. The second build also had new rate rules, so the effects are not separated.
- A margin of 25 ms on the first timeout, instead of an eighth of the round trip, gained 0.2 s and was dropped.

## A fault of the check

In seed 51162 a reader was syncing again. The budget took its backlog from its rows, 43 KB, although it had to fetch about
350 KB. For a while the budget read such a device's log instead. A review reverted that: it took its condition from a
flag of the product, and excused a download that was itself the fault. A reader now [keeps its log](late-entries.md#a-reader-that-holds-a-refused-commit).

## What remains

[heal-slack.md](heal-slack.md) continues this. [The results](../docs/simulator.md#results) list the open failures. The traced late heals have 900 ms links, and most need
a membership proof. Detection, those round trips and three hops exceed 10 s without any transfer.
A proof in the opening message would save 1.8 s, but costs 3-5 KB per attempt and peer. It was not built.
