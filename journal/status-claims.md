# What the status may claim

## `caught_up` needs a request

A device was paused for 70 s while a peer wrote 20 rows. `syncOnce` then returned true after 39 ms, with none of them:
the last batch before the pause had said that nothing more followed.

| Option | Verdict |
| --- | --- |
| Detect the pause by the clock | Misses a silent cut, and needs a threshold. |
| Reconnect for each wait | Costs a handshake, and interrupts transfers. |
| A ping of the link | Proves that the peer's network thread runs, not that its group has sent anything. |
| **A request number that a batch repeats** | Chosen. The opening message carries it too, so a wait directly after a start adds no round trip. |

`last_synced_at` was the present time while `caught_up` held, which is wrong after a pause. A batch's arrival time is
wrong too, because it can wait in a socket buffer. So a batch says how long after the request it was sent. In
milliseconds and in every batch, that took an empty reconnect from 996 to 1,005 bytes, over its limit of 1,000; in
seconds, to 1,002. It is now sent only in replies and in batches with entries.

## A wait needs two hosts

A host needs up to 4 s to notice that it is cut off from the others. Meanwhile `awaitCaughtUp` at that host ended without a write that the other two had confirmed as replicated.
The times are virtual, at a round trip of 100 ms.

| Option | Verdict |
| --- | --- |
| Every device syncs with two hosts (`caught_up_reads_two_hosts`) | It doubles the hosts' connections, and the bytes of each commit. |
| The host asks another owner for its digest before it answers | Not built. It needs a wire change in both the head and the engine, gives nothing at an older host, and the digests of a busy group rarely match. |
| A lease, for which `replicated` waits | Not built. Each loss of a host would stop confirmations for the length of the lease. |
| **A second session, only during an app's wait** | Chosen. A dormant group's wait already asked two hosts. The session opens after the upstream's backlog, so that 100 kB arrive once, and closes 1.5 s after the wait. |

A wait after a start takes 200 ms instead of 100, and one on a connected device still 100. If neither other host answers the device, it ends after 4 s.
A join, an app open and an account's own exchanges ask one host, as before. So the flag that an app reads without a wait can lag by those 4 s, as it does when the device itself is cut off.

## `replicated` needs a writer

Other machines accept a removed writer's late commits only from a host or a writer. A copy on a reader was therefore
erased although it had counted as replicated. Ignoring readers alone fails: two writers whose common upstream is a reader
never confirm each other. So readers now rank last as upstreams. Two writers that only a reader connects still sync, but
do not report `replicated`.

## Stalls

Each cause of a stalled join could have reported its own error, but the next cause would again be silent. One timer
measures the lack of progress instead, and the message is derived from the present state of each donor.
