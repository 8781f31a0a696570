# Joins without UDP

## Problem

With UDP blocked, a join of 20,000 rows (B = 1.31 MB) should take at most 24 s at p99 on `worst` and `narrow`, 10 s on
`satellite` and 3.5 s on `mobile`, with at most 1.5 B sent. One CUBIC connection needs over a minute on `worst`, so a
session spreads its packets over 12. The first version had a good median, but a quarter of its joins took over twice as long.

## Measurements

`dundb rig bench join --rows 20000 --operations-per-row 1 --block-udp-after 0`, from hosts, with C1 only (but for the first line). Each line is one
run on eight overloaded cores, where the emulator was late for 0.2-0.5 s in total. The samples are too small for a p99,
and precede the last changes to the stall check, to option 2 and to liveness.

| Version | Link | Joins | Median, s | Worst, s | Sent / B |
| --- | --- | --- | --- | --- | --- |
| First version | `worst` | 6 | 16.6 | 37.6 | 1.39 |
| With options 3 and 5 | `worst` | 12 | 16.9 | 45.6 | 1.31 |
| With options 1-5 | `worst` | 14 | 15.6 | 16.8 | 1.35 |
| With options 3 and 5 | `narrow` | 12 | 22.1 | 34.0 | 1.40 |
| With options 1-5 | `narrow` | 10 | 19.1 | 20.4 | 1.43 |
| The same, with one segment per packet instead of four | `narrow` | 10 | 18.8 | 20.6 | 1.43 |

A run of 20 variants at once on 32 cores was meant to separate the options. It overloaded the machine and timed out, so
the attribution below comes from packet traces.

## Kept

1. **Offer the connections that opened before the handshake ended.** If the answer to the handshake was lost, the other
   connections opened first, and the session never used them. Three joins on `worst` took 37-46 s, and
   the one that was traced ran on three connections.
2. **Offer the connections again after a path round.** One overdue answer kept only the connections that answered first.
   The three slowest joins on `narrow` (25-34 s) each had such a round, and the slowest went on with two connections.
3. **The sender marks a large transfer.** A dial's priority does not say what follows: a hedged join starts as an ordinary
   dial, and a relayed dial cannot tell blocked UDP from a distant peer. Reacting to every mark made 150 transfers on one
   5 Mbit/s uplink take 158 s instead of under 60 (virtual time), so two marked packets must arrive within 100 ms.
4. **Shrink a connection's window only if it is slower than the others.** A comparison with the minimum round trip also
   shrinks the windows behind the link's own queue: with 1 Mbit/s saturated both ways, one direction delivered 2.6 of
   4.2 MB in 45 s (virtual time). Now they grow by a segment per round trip there, and it completes.
5. **The joiner's stall check counts arrived bytes.** On `narrow`, one connection held back in-order delivery for 10 s while
   700 KB arrived. This was the first guess for the slow joins, and a wrong one: they remained.
   Counting any packet, or 32 KB per timeout, kept 30 joiners on an overloaded founder for more than 30 s (virtual time),
   because the timeout is also what moves them to faster donors. 64 KB does not.
6. **A newly delivered segment counts as an answer.** At 2 KB/s, packets were declared lost before they arrived, so their
   acknowledgements showed nothing new, and the sender's session expired. Extending the receiver's timeout changed nothing.

## Dropped

| Option | Result |
| --- | --- |
| One segment per TCP packet | Within the noise; see the table. |
| Ignore the train on a relayed path with one TCP leg | 19.9 against 19.3 s (medians of 3, `satellite`) |
| Hedge as soon as the stream is suspected | It was part of option 5 in the table, but no gain of its own was shown. |
| Limit the first connection until the others exist | Not tried. Behind a proxy that ends TCP early, as on byte-level links, it would add round trips. |
| Repair symbols across connections | Not measured. In one trace on `worst`, two rounds of repetition took 3.6 of 16.7 s, which bounds the gain. |

## Second pass: small groups, short queues and proxies

The first pass had tuned one size. Other cells showed faults: 55 KB on `narrow` cost 3.9 B, a 4.8 MB transfer on a
byte-level link took 3.3 s instead of 2.2, and a filter after the handshake made small joins slower than 0.1.0.

Unless stated, the figures below are from a harness with only the transport, on the rig's links and the kernel's TCP, with
C1 only on an overloaded machine. They are seconds, median / worst of 8-60 transfers, and the median of sent bytes over B.
B is 1.38 MB unless stated.

### Roofline

TCP needs one round trip to connect and one for the first 14 KB. The device learns only after the first that UDP is silent,
so parallel connections deliver from the third: 24 of them carry 270, 540 and 1,080 KB. On `worst` that is five round trips,
or 9.0 s, without loss. At 3%, half of the connections have left slow start after two flights, and the last flight needs
one or two retransmissions: seven to eight round trips, or 12.6-14.4 s. The median is 13.4-14.7 s in four runs.

### What each rule gains

Lines marked ‡ compare two versions that differ in that rule alone. The others compare successive versions.

| Rule | Case | Without | With |
| --- | --- | --- | --- |
| One connection per 50 ms of round trip, 8 to 24, instead of 12 ‡ | `worst` | 16.9 / 19.6 | 14.1 / 18.0 |
| | `broadband` | 1.01 / 1.16 | 1.06 / 1.13 |
| The first connection has a window too, if the initiator announces others ‡ | 170 KB, `narrow` | 7.0 / 8.6, 2.78 | 3.9 / 4.7, 1.20 |
| Pace at 0.85 of the first window's rate, if its end was lost ‡ | 170 KB, `narrow` | 8.0 / 10.3, 2.87 | 3.9 / 4.7, 1.20 |
| | `narrow` | 20.4 / 20.9, 1.40 | 16.7 / 18.5, 1.13 |
| Packets take the connections in turn, instead of filling one ‡ | `narrow`, paced | 19.9 / 25.3, 1.37 | 16.7 / 18.6, 1.14 |
| Repeat after 2.25 round trips, when TCP's own retransmission is late, instead of 1.25 ‡ | `worst` | 14.1 / 16.6, 1.43 | 14.1 / **18.0**, 1.16 |
| A window doubles only below 1.25 of the least round trip, instead of 1.5 ‡ | `broadband` | 1.18 / 1.25, 1.30 | 1.06 / 1.13, 1.06 |
| Through a proxy, wait for a pause in the transfer | 4.8 MB, byte-level, 50 ms (4 transfers) | 3.27 / 3.42, 1.12 | 2.20 / 2.20, 1.03 |
| The sender's own pause does not count | Joins of 100,000 rows, received over B | 1.3 | 1.02 |
| A path with one TCP leg has TCP's rule for late acknowledgements; with the first connection's window and the later repetition | `satellite`, from a relayed member with UDP | 8.1 / 17.8, 1.60 (at most 2.51) | 6.9 / 7.5, 1.17 (at most 1.20) |
| Offer TCP an eighth of a round trip after the handshake, instead of 50 ms ‡ | 55 KB, `broadband`, filtered after 2 packets | 0.64 / 0.78 | 0.46 / 0.59 |
| Open the connections when UDP pauses after 2 or 3 packets ‡ | The same | 0.46 / 0.49 | 0.37 / 0.41 |
| | The same on `worst` | 9.1 / 13.2 | 7.8 / 10.8 |

The relayed member had treated each TCP retransmission as an overdue answer. Every such path round dropped the parallel
connections, and with them all packets in flight.

### Faults that the traces showed

| Fault | Cause | Fix |
| --- | --- | --- |
| Offers and data on one of many connections were ignored | An idle receiver keeps four ranges of packet numbers, and took an overtaken packet for a duplicate. | That limit applies only to UDP. |
| A transfer stopped for good in a healthy session | All reports of a range were lost on a dead UDP path, and no timeout frees a TCP window. | A ping over TCP repeats all ranges. |
| A message took 18 s after a short cut | Its repetitions tried one dead connection after another. | Small transfers use the connection that was heard last. |
| A two-way transfer at 1 Mbit/s took 88 s instead of 42 | Delayed acknowledgements looked like a truncated train. | No pacing during a reverse transfer, and none below 0.5 Mbit/s. |

### Dropped

| Option | Result |
| --- | --- |
| BBR on the server | 15.0 / 18.4 on `worst` and 21.1 / 28.6 on `narrow`. So the shipped unit tunes no TCP setting. |
| An initial window of 44 on the server | 14.7 / 18.3 and 17.1 / 27.8. The session's windows cannot see that setting; raising both was not tried. |
| A window that copies CUBIC's reaction to loss | 14.3 against 14.7 on `worst`. |
| Repeat during the transfer, not only at its end | 24.8 s and 1.76 B on `narrow`, against 19.9 and 1.37. |
| A budget of 10% for early repetitions | 13.5 / 16.5 against 13.8 / 18.4, for 0.07 B. Only the last 16 KB are repeated early now. |
| The lower envelope of the round trips as the base of repetitions | Worse than the smoothed one on `narrow`: 24.8 against 21.8 s. |
| Let the pacing rate grow, or measure it again | It overshot by 50-75%; 34 first measurements were all within 15% of the link's rate. |
| Five segments per packet, which fill four TCP segments | 150 transfers on one 5 Mbit/s uplink took 108 s instead of 55 (virtual time), probably because the gap between a session's packets passed its silence timeout. |
| An initial window of 10 KB instead of 11 | 15.9 against 14.7 on `worst`. |
| Accept a fallback's answer to an outdated round (commit 1967c256) | Within the noise. Applied to every session, it moved congested ones to TCP: 72 s instead of 57. |

### Real joins

Thirty joins of 20,000 rows from hosts (150 on `mobile`), on four to eight idle cores.

| UDP | Commit | `mobile` | `satellite` | `worst` | `narrow` |
| --- | --- | --- | --- | --- | --- |
| Blocked | 4c80bf36 | 1.93 / 2.48 (p99), 1.12 | 6.6 / 7.4, 1.09 | 13.5 / 18.8, 1.15 | |
| Filtered after 2 packets | 18995408 | | 7.6 / **12.7**, 1.29 | 16.4 / 22.1, 1.36 | 19.4 / 22.5, 1.19 |

The second worst on `satellite` was 8.5 s. The second line precedes the last rule of the table above.
On byte-level links, 20,000 rows took 0.86 s at 50 ms and 4.29 s at 900 ms, and 100,000 rows 3.79 s; 0.1.0 took 1.05, 4.46 and
4.10 s (medians of 5). In the harness, 300 transfers on `school` that started as fast as their namespaces could be created all finished, in 23 / 42 s with 1.11 B.

## Open

- **Behind a filter that passes the handshake, a small join is slower than with 0.1.0.** The median of 500 rows is 0.80 against
  0.63 s on `broadband` and 4.2 against 3.3 s on `narrow` (12 joins, overloaded machine). The joiner must first see that UDP has stopped.
  The donor's 48 KB of datagrams also fill a short queue, and the joiner then asks a second host. A tie
  would need every join's answer on both protocols.
- **A relayed member without UDP** has one connection to its relay: 10.2 / 24 s and 1.11 B on `satellite`.
- If a busy receiver acknowledges the whole first window at once, a short queue goes unnoticed and the transfer is not paced.
- Repair symbols across connections might save the last one or two round trips on `worst`. They were not built.

## Repetitions on a shared link

Behind a queue that other transfers fill, every packet is late, so the tail of each transfer was sent twice. Repetitions there now wait until the delivery in order
stops. The transport alone in virtual time, two seeds: p50 / p99 in seconds, and the sent bytes over the size.

| 60 joins of 150 KB in 12 s, from an uplink of 3 Mbit/s | Seed 1 | Seed 2 |
| --- | --- | --- |
| Before | 21.7 / 32.1, 1.64 | 24.7 / 34.7, 1.66 |
| Waiting for any acknowledgement to stop; those of pings postponed it without end | 17.1 / 22.7, 1.12 | 19.6 / 24.4, 1.20 |
| **Waiting for the delivery in order to stop** | 16.5 / 21.5, 1.09 | 19.2 / 23.4, 1.15 |

A simulated heal then took 12.7 s, for an older cause: a cut had ended 24 of 26 connections silently, and repetitions went to those whenever the working one's window was full.
A connection with a late packet now gets nothing while another has none.

On real TCP without a shared link, both changes together leave the median and the bytes, and may lengthen the tail. These are p50 / maximum of 30 joins of 890 KB, on a busy machine:

| Link | Before | After |
| --- | --- | --- |
| `worst`, three seeds | 12.2 / 14.5, 12.8 / 15.7, 12.9 / 14.4 | 12.9 / 15.4, 12.9 / 16.0, 12.3 / 15.2 |
| `satellite` | 6.3 / 7.2 | 6.4 / 7.4 |
