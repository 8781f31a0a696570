# A relay's capacity, fairness and authorization

## Problem

All cores of a relay routed under one monitor, and a full socket dropped every user's packets alike. The goals are 500,000 packets a second on four cores with 200,000 registrations, and under 1% of loss for a light
user at twice the capacity. A send on loopback costs 3.5 µs and a receive 0.5, so four cores could do 1,000,000 without batching.

## Design

| Decision | Alternative |
| --- | --- |
| Concurrent maps, and a cursor that sweeps them | Maps in access order, which need a lock and reference writes for each packet |
| Each loop reads first, and forwards by deficit round robin. After a full read it sends only 8 packets. | A rate limit per key, which wastes an idle relay; or a socket filter for heavy sources, which needs a generated BPF program |
| A share's consecutive packets to one channel leave in one segmented send. | |
| Requests of unregistered sources have 64 shares, and cost 8 sends. | Handling them at once, which lets the registrations after a restart stop all forwarding |
| Packets between two TCP connections bypass the queue. | Their sessions expect no loss. |

Under overload, one core spends 44% in `sendmsg`, 20% in `recvmmsg`, 19% on routing, mostly cache misses, and 4% on keepalives.

## Measurements

`dundb rig bench relay`: datagrams of 1,232 bytes, 90% of them of 100 heavy machines per generator thread and the rest spread over all, and 20 light users per thread at 50 packets a second. Each machine echoes, and every
packet is checked. The generator's threads spin, so their load is no evidence; they reached each requested rate. Four cores and 200,000 registrations, three runs each:

| Version | Offered; forwarded, thousands a second | Light users' loss | Offered; forwarded, overloaded | Loss |
| --- | --- | --- | --- | --- |
| One monitor, 65f8ee7a | 489-495; 280-295 | 40-42% | 1,040-1,066; 294-337 | 68-72% |
| Concurrent maps, and RFC 8290's two lists with a limit of 50 ms | 565-579; 469-511 | 2-6% | 889-899; 115-128 | 76-80% |
| Early discards, and a limit on the queue's length; the run without steal | 576; 505 | 2% | 989-1,007; 283-308 | 42-48% |
| **An empty share goes first**, with routes established beforehand and the launcher's JVM options | 556-570; 448-492 | 0.1-0.2% | 982-1,055; 279-407 | 2-39% |

The last version peaked at 448,000, 556,000 and 577,000 packets a second, so two of three runs reach the throughput goal. It lost 0-3.3% at 650,000-932,000. **The goal for twice the capacity is missed on four cores**, and met on two (below).
The collector's pauses were 4-16 ms, while a socket holds about 14 ms at that rate. I did not get a profile of that case. The next steps are a larger socket buffer, and a discard before the packet is copied to the heap.

**The first fair queue was worse than none at high overload.** It routed and queued each packet before it discarded one, and the collector copied 50 ms of them at each pause. Its test passed, because the model
charged a read a quarter of a send, while it really cost nearly as much.

**The second wrong guess was the collector.** ZGC, the parallel collector and other pause goals all left 42% or more. The sockets' counters then showed only 2% of drops. The loss was in the queue: RFC 8290 moves an emptied flow to the old list, so a light
user's next packet waited behind 600 heavy shares, longer than the 50 ms. Now an empty share with some quantum left goes first. On two cores with 100,000 registrations, in two runs, that version forwarded 247,000-369,000 of 561,000-627,000
offered packets a second, and light users lost at most 0.2% at any rate.

The first seconds after a start lose up to a tenth, while the JVM compiles. Fairness on a full *link* is left to the kernel's queueing discipline, and is not measured; nor is TCP.

## The second pass

A relay of two cores, under six generator threads, reproduced the collapse: at 750,000 offered packets a second it forwarded 64,000-89,000, and light users lost 86-93%. `perf` and the collector's log showed why.

| Share of the two cores, at 750,000 offered | Before | With the early discard and the pool |
| --- | --- | --- |
| `recvmmsg` | 22-24% | 30% |
| `sendmsg` | 22-24% | 36% |
| Java code, mostly cache misses in maps | 27% | 29% |
| The collector, and zeroing new pages of the heap | 22-23% | Under 2% |
| A pause; its frequency | 19-55 ms; 8 a second | 4-26 ms; under 1 a second |

| Change | Why | What it gained |
| --- | --- | --- |
| Serve all prioritized packets in each turn | I guessed that their backlog caused the pauses. | 68% of loss instead of 90% at 750,000, but 41% instead of 6% at 600,000. Dropped. |
| Discard before the copy to the heap, and reuse the arrays | Each pause copied the whole queue, and a socket holds only 13 ms. | With the first change, 45-56% at 780,000. |
| A young generation of at most 96 MB | Pauses of 2-6 ms below the capacity, and no first touch of a gigabyte | With those two, 0.4-0.6% instead of 19-39% at the same rate; single runs |
| A heavy share stays in the round after its turn, and may queue 8 packets, not 4 | It was removed when empty, and so got a new quantum of single, prioritized sends in each round. | Not measured alone. With the two before it, the peak on four cores rose from 478,000-599,000 to 573,000-741,000. |
| **A light share regains a packet of its quantum every 10 ms** | See below. | Not measured alone; see the last table. |

**The loss that remained was in the queue, not in the sockets**, which dropped 0.1-0.3% of all datagrams. A tenth of the benchmark's packets belong to 200,000 users of one packet each. These are prioritized, cost about 9 µs each,
and grow with the offer, so the round gets only the remainder and sometimes stalls. A user with 50 packets a second then exceeded its 8 per round, and lost up to 29% while heavy users still averaged more than its rate.
Priority is now a matter of rate. The price is that under extreme overload a user above 100 packets a second can get less than one below it.

Each row has three runs, which alternated with those of the other version. Rates are thousands a second.

| Relay | Version | Highest rate forwarded | Offered under overload | Light users' loss |
| --- | --- | --- | --- | --- |
| Four cores, 12 generator threads, no steal | Before | 478, 528, 599 | 1,008-1,111 | 0-9.4% |
| | All but the last change | 573, 741, 605 | 975-1,088 | 0.5-29% |
| Two cores, 6 threads, beside other load | Before | 283, 255, 268 | 532-578; 602-649 | 0-11.6%; 5-40% |
| | Final | 322, 285, 281 | 549-591; 598-684 | 0-0.4%; 0-4.2% |
| Four cores; steal of 0.1, 1.9 and 2.0 cores | Before | 474, 426, 343 | 861-1,026 | 12-92% |
| The same; steal of 1.7, 2.8 and 3.5 cores | Final | 370, 406, 332 | 879-916 | 15-55% |

So the final version meets 1% at twice the capacity of two cores. **On four cores it is unproven**: its only runs there lost too much to steal, and the sockets dropped millions of datagrams. Repeat those runs first.

A discarded packet still costs about 1 µs, of which `recvmmsg` takes 0.6-0.8. So reads and single packets fill four cores at an estimated 1.4 million offered a second, and beyond that every user loses. The next step would be to discard in the kernel, by
steering heavy sources to a socket of their own with `SO_ATTACH_REUSEPORT_CBPF`.

With 16 generator threads, and so 1,600 heavy users, on a machine that lost 0.3-1 core to steal, neither the old version nor the one before the last change forwarded more than 468,000, and both lost up to 92% above 860,000. I did not repeat that with the last change.

## Reads before sends

Three runs on four cores without steal missed the goal widely: the relay forwarded 400,000-480,000 packets a second, and light users lost 20-65% of theirs, as many as everyone else. The kernel's counters
had 10 million datagrams per run dropped by sockets, which was the whole loss. So the fair queue had discarded nothing, and steal had been a wrong guess.

The queue sends only 8 packets after a full read, and relies on another read before its next turn. But its turns were background tasks, which the event loop repeats for as long as the read took. Where a read of 64 took longer
than 8 sends, a second turn sent 64. `EventLoop.executeAfterRead` now runs one turn per read. The queue's own tests had missed it, because they supply the executor.

| Version, runs | Peak, thousands a second | Light users' loss at 700-850 offered | At 1,000-1,100 | At 1,210-1,230 | Dropped by sockets per run |
| --- | --- | --- | --- | --- | --- |
| Before, three | 413, 479, 422 | 42-61% | 53-66% | 64-66% | 10 million |
| After, five | 610, 641, 621, 540, 642 | At most 0.08% | 0.44, 0.16, 3.75, 0.75, 0.43% | 2.4, 2.5% | 3,000-44,000 in three runs |
| After, on a busier physical machine | 481 | None at 679 | 18% at 957, and 70% at 1,093 | | |

The versions ran on different machines of one kind, and the earlier one's cores were about 15% slower, so the peaks do not compare. At twice the peak, three runs give 0.75%, 2.5% and 18%, so **the goal of 1% is met up to 1.5 times the capacity, and missed at twice**.
Beyond 900,000 the forwarded rate falls by about half a packet for each further one offered, while all four cores stay busy: reading a packet to discard it takes the time of the sends. The kernel would have to discard, as described above.

## Authorization

| Option | Why not |
| --- | --- |
| The relay asks a host | Relays matter when the hosts are down. |
| Hosts sign a pass per device | It links no devices, but each relay must follow the host list, and the pass must be stored and renewed. |
| The group's id and authorization | A relay must not learn a group id. |
| **The hash that the issuer has signed** | Chosen. Every device has it already. It can be copied, so all who show one group share one share. |

A device of 42a1f311 can show nothing, and must keep syncing. So the default is a low rate, and refusal is the last step of an upgrade. Nothing revokes an authorization yet; a block of a group should reach the relays.

A joiner still registers at its inviter's relays too, because that is where later joiners look for writers. A device can therefore use more than two.
