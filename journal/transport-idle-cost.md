# What an idle or cut-off device sends

## Problem

On `worst`, with three hosts and two relays, the worst member missed all three targets: 6,203 packets an hour in the
foreground (6,000), 597 attempts a minute while cut off (300), and 1,137 wake-ups an hour in the background (1,000), plus up
to 7,200 of a node's HTTP threads. [docs/rig.md](../docs/rig.md#idle-benchmark) has the present figures.

## Foreground

Pings and their answers are 3,600 packets an hour, and keepalives to two relays 720. The rest follows from loss. After one
lost packet, the initiator sent three retries 150 ms apart, and its search two more probes on the same path. A suspicion
begins one timeout after the first retry, which at 900 ms is only 245 ms more than the round trip. So the answers to the
third retry and to the last probe always came too late, and the first probe left together with a retry, in the same burst of loss.

Now the retries are 105 ms apart, the search leaves the active UDP path to them, and no further ping leaves before the
timeout. One session, 100 hours of virtual time:

| Link | Packets an hour | False suspicions, both ends |
| --- | --- | --- |
| `worst` | 5,085 to 4,475 | 5 to 0 |
| `worst` with bursts | 4,073 to 3,880 | 27 to 0 |
| `mobile` | 3,648 to 3,658 | 0 |
| 15% loss at 100 ms | 7,230 to 7,468 | 996 to 615 |

A longer ping interval was not tried, because it delays every heal.

## Cut off

Each search stretched its own interval by the number of searches. But the first round of a new search was free, a large
group replaces its sample of members continually, and the two unrestricted searches probed all their addresses.

| Option | Outcome |
| --- | --- |
| A token bucket from the first silence on | Reasoned only. It would also bound the first seconds, but a device whose relay works would need a further round trip for each sweep of a large group. |
| A budget per sliding minute | Reasoned only. It repays the first seconds by slowing down just when short partitions end. |
| **One schedule for the machine** | 240 attempts a minute, for any number of searches |

A cut-off machine's searches now stop, and `CutOffSchedule` chooses at most two addresses every 500 ms. Peers behind a relay
get no probes while the registration there is being probed, because the relay's answer resumes all searches. That left room to
probe the expected upstream twice a second instead of once. A fallback host waits for the relay's answer, or for its turn every 4 s.

With two relays, keepalives are 20 s apart, so five silent seconds did not show that the relays were unreachable. A machine whose
peers were switched off then counted as cut off. It now asks its relays for an answer after 2.5 s.

The first 5 s of silence are still unrestricted, because failovers depend on them. Their dials are padded, and the benchmark counts
every datagram, so the first minute of a cut exceeds 300: a median of 375 with 8 members, and 492 with 40. The latter was 333 before
failovers got their padding and TCP races.

## Background

Three sockets on three event loops each woke for a timer and for an answer, and once more for a deadline that another thread had cancelled:
seven times in 25 s. Keepalives now leave at the multiples of 25 s on the machine's monotonic clock, and a device's sockets share one loop, so at most four remain without loss.
The two changes need each other, and were measured together: 576 to 892 an hour in four windows of 75-150 s. A phone's radio should
also wake once instead of three times, which was not measured.

`dundb node` passes its HTTP server event loops that do not tick. Removing the server's old constructor broke `--build`,
because the rig's device processes link against the other build's classes; it is back.

## Loss moved registrations to TCP

One lost datagram let TCP win a registration's race, and the next attempt at UDP came after 120 s. That affected 4% of the founders on
`satellite`, whose joins then took up to 7.9 s instead of 2.1. A registration now tries UDP again at once, at doubling intervals, and a session
pings its open cheaper channels when its race ends. A registration whose UDP leg worked and then failed within 120 s
still waits: behind a firewall that passes the start of each flow, every upgrade would cost an outage.

## Dials to absent members

An idle device of 40, with 20 offline, in KB a minute: `rig bench group --phases idle --offline 20 --settle-s 120`, one seed.

| Dials | Median | Maximum | Share of dials |
| --- | --- | --- | --- |
| A first flight to each relay every 3 s | 58 | 188 | 79% |
| **Relays in turn, no TCP where UDP works, and a presence probe** | 21 | 26 | 26% |

The presence probe is a packet of an unknown session, which every release answers with a reset. It costs the return of a member one round trip. So it starts
only after 15 s of refusals: a partition is silent, and a peer that has just healed registers sooner than that. The flight's 430 bytes stay, because a smaller
one would not allow a full packet in the answer. The virtual relays now refuse for a machine that has been off for 75 s, as real ones do.
