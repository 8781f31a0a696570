# What a host spends its CPU on

[docs/capacity.md](../docs/capacity.md) has the method and the results.

## Roofline

Every connection needs one Noise handshake, about 0.5 ms, so 8 cores cannot exceed 16,000 a second.

| On one host with 8 cores | CPU each | Implied limit | Share of the roofline |
| --- | --- | --- | --- |
| Reconnect | 1.6-1.7 ms | 4,800/s; 3,972-4,929/s were served under overload | 30% |
| Join with its first write | 3.9-4.7 ms | 1,900/s | 12%, before counting its signatures |

## Sessions between hosts

**Problem.** Each device connection made its host open sessions to both other hosts, which loaded the group,
even if nobody had anything new.

**Change.** A host remembers that a group is *settled* when a sync ends with nothing left to send. It then dials
only when its log or snapshot changes, or a device announces new entries. One long poll per pair of hosts
replaces the per-group sessions as the failure detector; an outage or restart unsettles every group. The cost is
one more round trip between hosts for the first live write.

| Three hosts, three alternating runs | Always dial (0496ae2) | Dial on change (5b6a05c) |
| --- | --- | --- |
| Cores at 1,400 reconnects/s | 7.05 (on a contended machine), 5.60, 4.97 | 5.04, 4.56, 4.59 |
| Cores at the full stress load | 12.69, 12.59, 12.86 | 12.65, 12.59, 12.93 |
| p99 to a replicated commit, ms | 330 (contended), 112, 123 | 238, 145, 141 |

The guess that this was the main cost was wrong. It saves 8 to 19% of a pure reconnect load and nothing of the
mixed one, in which 2,000 of the 5,000 groups keep their sessions anyway, and it adds about 25 ms to the commits'
p99. It stays because a connected reader now keeps its group in memory on one host instead of three.

## Profile

Only a poor one exists: async-profiler on an overloaded 8-core machine, in a run that did not finish. 62% of the
hosts' samples were in the JIT compiler. Of the rest, 51% were in Netty and socket calls, 24% in replication and
the link layer, 6% in X25519 and signature checks, and 3% in RocksDB. That points at the cost per frame and per
socket, not at cryptography or storage. It also means that the short phases overstate a warm host's cost.

## Open

- Profile a host that has run for minutes. The reconnect p99 of 255-532 ms at 5 of 8 cores, with a median of
  6-17 ms, is unexplained; a pause of the load generator would also produce it.
- A refill took 7.5 s and about 60 CPU seconds for 1,500 groups, including the start of a JVM. By its design the
  empty host fetches each group from both other hosts, and those two sync with each other as well.
- Not measured: 12 hosts, a refill of large groups, and add and drain at the stress load. One light run on a busy
  8-core machine added a fourth host (140 to 157 of 201 groups on each), drained one to 0, and lost no write.
- In that run a burst of 300 joins to one group took 14.6 s and raised other groups' p99 to 13 s. The 300 devices
  verify each other's entries on the same generator threads that time the other groups, so this does not show
  whether the hosts were slow. The burst needs a generator process of its own.
- A restart with 18,000 connected devices gave no result. The load generator timed out or could not start the
  host, probably because the redials exhausted its 20,000 descriptors.
