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

## Authorization

| Option | Why not |
| --- | --- |
| The relay asks a host | Relays matter when the hosts are down. |
| Hosts sign a pass per device | It links no devices, but each relay must follow the host list, and the pass must be stored and renewed. |
| The group's id and authorization | A relay must not learn a group id. |
| **The hash that the issuer has signed** | Chosen. Every device has it already. It can be copied, so all who show one group share one share. |

A device of 42a1f311 can show nothing, and must keep syncing. So the default is a low rate, and refusal is the last step of an upgrade. Nothing revokes an authorization yet; a block of a group should reach the relays.

A joiner still registers at its inviter's relays too, because that is where later joiners look for writers. A device can therefore use more than two.
