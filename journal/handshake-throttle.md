# Congestion in front of a host

## Problem

After the loss of a zone, [a region collapsed](region-runs.md): packets waited for seconds before they reached a host's socket, and 40% never did. Each host served 5,000 to 8,000 streams a second
to devices that had given up, with no queue of its own, so admission control refused nothing. Its answers used the same saturated link.

## Options

| Signal and reaction | Verdict |
| --- | --- |
| The minimum of recent round trips, as in CoDel | Not built. No stranger can raise a minimum, but it misses a short queue that drops, and we had not located the queue. |
| Late confirmations as further pressure of the admission controller | Not built. That also limits the commits of connected devices, to 100 a second and core, and their packets have already passed the queue. |
| A fixed limit on unconfirmed handshakes, like a SYN backlog | Not built. Each abandoned one holds its slot for 6 s, so 10% of them would limit a healthy host to about 100 dials a second and core. |
| **Overdue handshakes start a throttle, and each prompt confirmation earns two more** | Built. With a share p of prompt ones, the rate is the minimum divided by 1 - 2p, which is unlimited from p = 0.5. |

Only the handshakes of authorized peers can start the throttle. While streams wait for their confirmations, none is authorized, so all count: a stranger can prolong that state, but not cause it.
Someone who replays the flights of members, or has many groups of their own, can cause it. That lowers the flood of handshakes that displaces other devices from a host's CPU limit to the throttle's rate.

## What it does by itself

In virtual time, 800 connected devices of commit 7a485dab lose their one-core host for 45 s. They return through one queue for both directions, which is limited in bytes. One run each, 48 s after the heal:

| The queue | Streams served since the heal: without; with the throttle | Devices caught up: without; with |
| --- | --- | --- |
| 200 kB/s, 8 s long | 5,031; 395 | 54; 91 |
| 100 kB/s, 8 s | 5,312; 112 | 0; 0 |
| 50 kB/s, 4 s | 4,033; 98 | 0; 0 |
| 100 kB/s, 1 s | 2,116; 1,360 | 769; 760 |

**It removes the host's wasted work, and does not end that collapse.** Nine tenths of the bytes go towards the host, and those devices miss a refusal that arrives after they have replaced their socket.
Behind the short queue the throttle even delays the first devices: 284 instead of 547 after 8 s. So it needs devices that back off, and that hear late refusals.

## A host that returns

On separate machines, a returning host refused 5,000 to 13,000 dials a second for 25 s, from devices that had another host. It admitted 800 a second, and told all others to retry after 5 s. Those retries are now scheduled at the rate of admission, 5 to 30 s away.
In the test's model, 2,000 devices on one core then need fewer than one refusal each, and are back within 25 s; before, 600 were.
