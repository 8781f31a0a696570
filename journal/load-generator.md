# A load generator for a whole region

**Problem.** The target is 550,000 connected devices in one region. The former generator ran a production `Replica` and a
production socket transport for each device. It cost about as much CPU as the hosts, ended at the descriptor limit of 20,000,
and put each connected device in a group of its own, so no commit was ever delivered. A full-size run needed 29 generator machines
for 82,000 devices. Its final check joined each group again, and so could not tell a late write from a lost one.

## What a load device runs

| Option | For | Against |
| --- | --- | --- |
| The production replica on shared sockets | Exact behaviour | It is the cost: the whole engine for each request, and signature checks |
| **The production transport, and a small sync client** | Padding, pings, retransmission and the TCP race stay exact, and follow later changes | The transport costs a device about what it costs a host |
| A second transport too | Estimated at 175 µs per reconnect, with two agreements and one segmented send | A second copy of the retry rules, which are what an overload test measures |

I chose the second. On the test network a machine carries about 130,000 packets a second, so a region's 900,000 need seven generator
machines anyway, and a cheaper transport would save none of them.

The sync client was written from a trace of production devices through a founding, joins, reconnects, writes and a host's failure. As
a check of its fidelity, hosts of commit 42a1f311 should cost the same under both generators, and they do:

| Three hosts of 42a1f311 | Former generator | New generator, on a busy machine |
| --- | --- | --- |
| Commit | 2.1 ms | 2.4-2.7 ms |
| Reconnect | 1.9 ms | 2.3-2.5 ms |
| Join and first write | 12.6-13.7 ms | 13.5-14.9 ms |
| Idle connection, per second | 38 µs | 32-35 µs |

It is a model of a 42a1f311 device above the transport, and does not follow later releases. A new rule for choosing hosts or for backing off
needs the same change in `LoadMember` or `HostSession`, and the full devices are its only check.

## The generator's own cost

| µs of generator CPU | Former, on a busy machine | New, on an idle one | Hosts of 42a1f311 in that run |
| --- | --- | --- | --- |
| Commit | 1,000 | 246 | 2,593 |
| Reconnect | 2,400 | 699 | 2,063 |
| Join and first write, with one full device a second | 10,500 | 2,950 | 13,383 |
| Idle connection, per second | 230 | 18 | 30 |

I had estimated 250 µs per reconnect, and was wrong by almost three times. In its profile, system calls are 31%, four agreements 21%, and
most of the rest is the transport's Java code, all of it cold in the caches. A send over the loopback interface also pays for the
receiver's half of the kernel's work. A thread that polls each millisecond costs 0.03 cores when idle.

Segmentation offload would send the 14 padded packets in one call. It is not used, because a host with receive offload would then get them
as one, which packets from a phone never allow.

## Shared sockets

A host's packets name no session, so devices cannot simply share a socket, and hosts of 42a1f311 rule out a new header.

| Option | Result |
| --- | --- |
| Trial decryption among a socket's sessions | Not built: a failed AES-GCM call throws, and handshake answers cannot be tried at all |
| **A source address for each device**, with `IP_PKTINFO` | 16 sockets for any number of devices, on the loopback interface. Hosts also stop treating all joiners as one classroom behind one address. |
| **One flow per socket and host** | Between machines: 9 flows per descriptor with 9 hosts |

TCP still needs a descriptor per connection. Dials to a paused host opened about 2,000 within 8 s for 1,000 devices, and a run with
slow hosts exhausted the process's limit. The generator now omits connections at 90% of it, and reports them.

## Late or lost

Two earlier runs ended with a joiner that lacked a replicated write after 20 s, while hosts were overloaded. The check now waits for a quiet
fleet, kills the hosts, and reads their disks.

| Hosts | Faults, on a machine that other work had saturated | Symptom | Disks |
| --- | --- | --- | --- |
| Six of 42a1f311 | Two slow, one paused, one erased, then all devices cut off | 39% of the devices had not converged 60 s after the pause | 1,500 groups complete on every owner |
| Four with the head record and the stream, three seeds | One slow, one paused, one erased, two cut off from the devices, one killed | In the first seed, convergence took up to 37 s | 600 groups each, all complete |
| Three, all erased at once, to test the check | | | 20 of 20 groups reported as lost |

So slow hosts produce the alarm's symptom without a loss, and I found no loss. That does not prove that the two earlier alarms were late writes: these runs
are far smaller, and had no true partition between hosts.

The check did find that **a settled fleet can lack a third copy**, with no fault injected: 1 of 2,800 groups, in a run of the transport's benchmark on commit
f0baf304 (`--one-upstream --group-size 16 --groups-per-device 1 --groups 2800 --joined-percent 10 --phase seconds=20,reconnects=3000 --phase seconds=26,online=36000`).
Two smaller runs each of 42a1f311 and of c305a55b did not repeat it. Commit d55e5a23 fixed one cause, but an owner that is slower than 10 s still waits for the
next comparison, up to five minutes, and `fleet status` does not count that. A group that unloads while it is unsynchronized should request a comparison, which now costs one message.
In one of those runs of c305a55b, on the saturated machine, 142 of 22,000 devices did not connect within 60 s; I did not find out why.

## Not built

- A partition between hosts on one machine. It needs a packet filter, or a network namespace for each host. `pause` stands in for it.
- A joiner's second request after 200 ms of silence, and passive sessions that carry a device's unreplicated commits.
- A zone's loss and slow fsync between hosts; `cut` affects only the devices' links.
