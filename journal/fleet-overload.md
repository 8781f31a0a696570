# Throughput at twice a host's capacity

The target is 90% of the peak. An operation counts only if it ends within 2 s of its scheduled start, and in that
time a device without an answer dials twice more.

## Refusing after the handshake, or at accept

Requests were refused only after their handshake, which is the largest part of their cost. And the handshake queue
held a second of work in arrival order, so its answers arrived after the next attempt had started.

| One-core host; reconnects served per second within 2 s | 1,400 offered | 1,800 | 2,800 |
| --- | --- | --- | --- |
| Arrival order (d7c17ee) | 1,093 | 1,171 | 730 |
| Newest first after 250 ms (bd4b0ad) | 1,221 | 1,534 | 547 |
| The same, and closing at accept (dac9044) | 1,258 within 0.7 s | 1,252 within 0.7 s | 1,346 |

Newest-first alone left the old attempts open until the generator ran short of ports: 37-67% of its time went to
`connect`. Every refused device dials again within a second, so a refusal has to cost almost nothing.

## Not accepting

That design was tuned on one and two cores, where the handshake thread is the bottleneck. On four cores the network
threads saturate first, so the handshake queue never filled and nothing was refused. The excess waited in the
kernel's listen backlog instead: 8,192 sockets, or two seconds of work, in arrival order.

`AcceptThrottle` stops accepting while more than 32 tasks per core wait for a handshake or a worker, and the backlog
is short. The kernel then drops the excess at its first packet. That costs the host no system call, and the device
no key exchange. A device dials the group's next host after 300-500 ms instead of at once.

The signal is the number of *groups* that wait for a worker, not of requests, so that one flooded group cannot close
the port. A pause is limited, so that established connections cannot starve new ones.

| Four-core host on the 32-core machine; reconnects served per second | 4,500 offered | 5,500 | 7,000 | 9,000 | 11,000 |
| --- | --- | --- | --- | --- | --- |
| Backlog of 8,192 (bc791e3) | 4,014 | 3,475 | 3,271 | 2,817 | 637 |
| Throttle, backlog of 512 (1486c7b) | 3,687 | 1,815 | 3,171 | 2,738 | 428 |
| The same with huge pages | 4,071 | 3,513 | 3,208 | 3,196 | 1,349 |

These single runs do not show a gain. Other tenants withheld 1.7 cores in the first and 4.5 in the others, and the
generators were near saturation at 11,000. Below the peak, huge pages saved 4-9% of the host's CPU.

| Three-core host on its own machine; throttle, backlog of 512 | Peak | 5,000 offered | 6,000 | 7,000 |
| --- | --- | --- | --- | --- |
| Run 1 | 3,572 | 3,444 | 3,104 | 3,410 |
| Run 2 | 3,213 | 3,201 | 2,760 | 2,899 |
| Run 3 | 3,203 | 2,915 | 2,752 | 2,736 |

The host's CPU stayed constant, so 5-15% of it was wasted. A socket waited 160 ms in that backlog, in which its
device can dial again or give up. The backlog is now 64 sockets per core, and at least 256. That change is
not measured.

## When the network saturates first

The separate machines pass all packets through a single-threaded tunnel. With an 8-core host, that thread reached
a whole core while the host used under five, so these runs measure a congested link and not the host's capacity.

The joins and the three-core host used `bin/bench-fleet-machines overload` with three generators, other rates, and
15,000 groups of 35 KiB or 21,000 of 1 KiB.

| Eight cores, one run each | Served per second, by the rate offered |
| --- | --- |
| Reconnects | 5,932 of 6,000; 6,159 of 8,000; 5,090 of 10,000; 3,814 of 12,000; 1,534 of 16,000; 208 of 20,000 |
| Joins | 1,385 of 1,400; 1,684 of 1,700; 1,692 of 2,200; 607 of 3,000; 329 of 3,600; then 407 of 1,500 |

An earlier run of the joins, with generators whose heaps still grew, peaked at 1,373 and fell to 276. The generators
of the reconnects had that fault too.

The joins show a real weakness. The host's queues stay short, so it admits every joiner. Their transfers share
the link, all miss the deadline, and 8 s at a lower load did not end that. Admission by the bytes that wait in the
sockets would fix it, but Java's NIO cannot read them, and a count of open transfers cannot tell congestion from
many slow phones. It is not built.
