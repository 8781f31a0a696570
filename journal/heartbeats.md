# One-way heartbeats

## Problem

An idle connection cost a host 12 µs a second, or 31 with only 3,300 of them, against a goal of 10. On separate machines the kernel's share is far larger: 18,500 connections took 1.4 of 4 cores, tunnel included.
A profile at 50,000 connections, as shares of the samples:

| | Pings | Heartbeats, before the last two changes below |
| --- | --- | --- |
| Sending, which on loopback includes the delivery | 35 | 39 |
| Receiving | 8 | 4 |
| Sleeping and polling | 15 | 14 |
| Encoding, decoding and AES-GCM | 16 | 11 |
| The session's logic, mostly cache misses | 24 | 20 |
| Collector | 2 | 12 |

**The wrong guess was that allocation matters.** A ping's protobuf objects and arrays are a few percent. The cost is the packet.

## Options

| Option | Why not |
| --- | --- |
| A ping every 5 s | A device would report `caught_up` for 7 s after a silent cut, not 4. |
| Polling every few milliseconds at low load | It delays joins to save a tenth of a core that is idle anyway. By the floors of [the event loop](transport-event-loop.md), 4 ms would still leave about 19 µs. |
| All sockets on one loop at low load | Each ping would still wake it. |
| `sendmmsg` | 0.2 µs a packet |
| **The host sends, and nobody answers** | Chosen. The host decides the time, so its packets share wake-ups: 25 a second and loop. |

The device still notices a silent host in 4 s, and a write that is not heard as before, because a heartbeat does not count while an acknowledgement is overdue. The cost is on the host's side: it suspects an idle
device after 17 s instead of 4. With something to deliver it does so as before. It also stops probing a vanished device, which took a ping a second for 30 s; a device that lacks heartbeats searches by itself.

The host offers and the device accepts, so sessions without a host are unchanged to the byte. The first version let devices ask, and its three bytes per ping changed the course of `SlowMemberTest`.

Each expiry of a timer wrote a new timer into an old session, which G1's refinement paid for. A running timer now sets its own next delay. A burst of timers also no longer makes a loop poll.

## Measurements

`rig bench fleet --hosts 1 --group-size 16 --groups-per-device 1 --joined-percent 12`, one host of four cores, a tenth of the devices on TCP, three runs each; no steal, and the generator below 0.8 cores.
The first two columns alternated; the third ran later, on a machine of the same kind. The goal is met at 50,000 connections, and **missed** at 3,300.

| Per idle connection and second | 65f8ee7a | Heartbeats | And the two changes to timers |
| --- | --- | --- | --- |
| Of 50,000, µs | 12.3, 11.9, 12.6 | 10.5, 10.6, 10.7 | 8.7, 8.4, 8.6 |
| Of 3,300, µs | 32.5, 30.7, 30.5 | 16.0, 17.2, 17.6 | 16.6, 15.2, 18.4 |
| Packets up; down | 0.50; 0.50 | 0.07; 0.53 | The same |

What is left at low load is the wake-up for each device's own ping, and the process's fixed cost.
