# A classroom's uplink

300 joiners of a 20,000-row group need 411 MB, which fills the 150 Mbit/s uplink of `school` for 22 s.

## Isolated devices: arrival order

The figures are from the transport alone in virtual time: 1.37 MB per device, delays of 50-900 ms, 1% loss, one run each.
They are p50 / p99 in seconds, and the bytes sent as a multiple of the size.

| Option | 300 within 1 s | 300 within 10 s | 100 within 1 s on 40 Mbit/s |
| --- | --- | --- | --- |
| Each session starts at an equal share | 23.7 / 26.6, 1.09 | | |
| One token bucket, lowered to the delivered rate after loss | 19.1 / 28.0, 1.11 | 14.8 / 23.1, 1.13 | 25.2 / 35.6, 1.20 |
| Lowered by the loss rate | | 12.7 / 19.4, 1.12 | 36.9 / 50.1, 1.18 |
| The same, with 4% growth for 2% | | 12.8 / 21.0, 1.16 | 29.7 / 42.0, 1.23 |
| **Lowered by 0.6 of the loss rate** | | 12.0 / 18.2, 1.14 | 21.1 / 32.9, 1.26 |
| By 0.4 | 17.4 / 26.4, 1.14 | 12.0 / 18.4, 1.14 | 21.0 / 34.1, 1.32 |

A later transfer needs a fuller bucket, so it gets what the earlier ones leave. A fixed number of concurrent transfers
would need to know each downlink. The delivered rate failed as a signal, because acknowledgements arrive in bunches when
delays differ by a factor of 18. A waiting transfer still gets a packet every 120 ms; otherwise its joiner would ask a
second host, whose copy would cross the same uplink.

## Devices that reach each other: introductions

[Pulled snapshots](classroom-joins.md) have replaced this design.

| Question | Chosen | Rejected by reasoning |
| --- | --- | --- |
| When a port opens | After the donor has seen three joins from the address | At every join: a firewall prompt for each user. mDNS: often filtered, and needs a lock on Android |
| Whether the donor still pushes | Until a joiner reports that it reached a peer | Never: isolated devices would lose a timeout and a round trip. Always: a cancellation arrives after the data has left |
| Who may fetch | Whoever knows the snapshot's id | A membership check: the source may lack the new admission |
| Who is a source | A device that has every object | One that is still downloading: it is as slow as the uplink |

A donor parks requests while 56 MB of transfers to the address are in progress, or 8 once local sources work, and tells the
joiner not to ask elsewhere. A local source serves 4 joiners at a time. Whole joins in virtual time, 100 within 3.3 s, one run each:

| Option | p50 / p99, s | Uplink bytes over B |
| --- | --- | --- |
| Accept every request at once | 5.1 / 8.9 | 0.84 |
| Park at 56 MB only, 2 joiners per source | 5.0 / 9.2 | 1.15 |
| **As above** | 3.9 / 6.6 | 0.80 |
| The bucket also reacts to queue delay (removed: within the noise) | 3.7 / 6.7 | 0.74 |
| Isolated: accept at once | 6.5 / 10.4 | 1.40 |
| Isolated: park, no repair packets from 32 queued transfers on | 5.4 / 9.5 | 1.31 |
| **Isolated: from 12 on** | 5.5 / 9.2 | 1.21 |

The first run on real processes overloaded the emulator. Its losses drove the bucket to 1 Mbit/s, and at 2% per sample the
last join took 78 s. So the rate has a floor of 30 Mbit/s, and its growth accelerates.

The bucket first took its time from each caller. A network thread reads the clock once per burst, so interleaved bursts moved that
time backward, and one interval was credited many times (`AddressQueueTest`). Virtual time has one thread, and cannot show this.
Runs on real processes before commit 71026dc6 may therefore have exceeded the bucket's rate.

The source address of a first flight is not validated yet, so an admitted device that forges it can learn local
addresses. A TCP connection may come from a reverse proxy, so it gets no introduction.

## On real processes

`school-local`, 20,000 rows, one run each on 32 cores. The rig had given each device its own public address; they now share one.

| Arrivals | p50 / p99, s | Donor's bytes per join | The emulator was late by |
| --- | --- | --- | --- |
| 300 in 10 s, before parking | 17.4 / 70.1 | 1.95 MB | 18 s |
| 300 in 10 s, beside three heal benchmarks by mistake | 8.2 / 26.6 | 1.68 MB | 18 s |
| 100 in 7 s | 3.1 / 5.0 | 0.60 MB | 0.6 s |

A joiner costs 1.7 s of CPU with the fan-out of the others' writes, so 32 cores cannot run 30 joins a second.

Of 8 simultaneous joins of 100,000 rows, one took 31.6 s and the others at most 5.7 s. That equals the deadline for local sources,
which was derived from the snapshot's size, plus one transfer; the run had no trace. The deadline now follows the bytes that have arrived,
and a peer that only serves to probe the network is no longer a source.

## Slower links, and a phone's uplink

The bucket's floor of 30 Mbit/s and its use on hosts only left slower links to the sessions' own congestion control, which cannot see the others.
`LossHistory` now files each packet's fate under the time at which it left. The sent rate times the delivered fraction is then the link's capacity, whatever the round
trips. Once loss has shown that, the bucket also paces first flights and retransmissions, and blocks get no repair symbols.

The transport alone in virtual time, over UDP with delays of 50-900 ms and 1% loss: p50 / p99 in seconds, and the sent bytes over the size, for the first of two seeds.
The floor is the time of all bytes on the link.

| Joins | Link, Mbit/s | Floor | Before | After |
| --- | --- | --- | --- | --- |
| 300 of 1.37 MB in 1 s | 150 | 21.9 | 17.1 / 30.5, 1.39 | 16.3 / 27.0, 1.11 |
| 100 of 1.37 MB in 1 s | 150 | 7.3 | 6.8 / 10.3, 1.16 | 6.8 / **11.8**, 1.12 |
| The same | 50 | 21.9 | 18.2 / 27.7, 1.54 | 15.9 / 26.8, 1.18 |
| 100 of 400 KB in 1 s | 20 | 16.0 | 19.6 / 34.7, 2.76 | 16.2 / 20.9, 1.44 |
| 60 of 150 KB in 12 s, from a phone | 3 | 24.0, less the 12 | 24.0 / 34.4, 3.37 | 14.6 / 21.4, 1.25 |
| 8 of 1.37 MB from a phone, 22% loss | 20 | 4.4 | 10.8 / 50.3, 1.44 | 8.7 / 14.7, 1.41 |
| The same from a host | 150 | 0.6 | 3.2 / 5.6, 1.46 | 4.8 / **7.4**, 1.45 |

| Tried | Result |
| --- | --- |
| Each estimate replaces the rate | Competing traffic lost 87% for a moment, and the rate fell to 0.8 of 20 Mbit/s. A step is now at most 30%, and the floor 40% of the best estimate. |
| Counting losses by timeout | A cut of some paths would throttle the others, so only promptly overtaken packets count. |
| A first decrease at 6% of loss | Not used: 3% of random loss reaches that in one sample of thirty, while the senders are far below the capacity. It takes 20%. |
| A fifth of the rate for the waiting transfers' packets | 1.13 B against 1.10 B with a tenth, and a later median |

On real processes, 30 joins of 2,000 rows in 3 s from a relayed member on `mobile` took 3.0 / 5.6 s, against 4.7 / 6.2 s, and that member sent 73 KB per join
against 82. That is one run each, side by side on a shared machine. `school` was not run on real processes with this change.

## Ten kilobits per session

In virtual time, 100 transfers of 50 KB on 1 Mbit/s did not finish in 200 s. **That was mostly the model.** A virtual TCP connection has no congestion control and loses nothing, so the
800 parallel ones of sessions that had fallen back filled the queue and starved UDP. On real sockets, in network namespaces with `tbf`, a queue of 100 ms, a delay line and BBR, they finished. That run showed two real bugs:

| Bug | Fix |
| --- | --- |
| The first flights exceeded the link thirty times. The first decrease is bounded to a quarter, and the floor was 40% of *that*, so the rate stayed at three times the link's. | The floor is 40% of a rate that was delivered. |
| `tbf` counts bytes, so it passes small packets and drops large ones, and its queue was below the detector's 60 ms. `BlackHoleDetector` ended 39 to 108 sessions. | A loss does not count while the link is full and delivers other sessions' large packets. |

The last transfer's seconds, and the ended sessions, in one run each on a busy machine. The two fixes were not timed apart.

| Transfers, link, round trip | Floor | Before | After | After, and TCP takes turns too |
| --- | --- | --- | --- | --- |
| 100 of 50 KB, 1 Mbit/s, 50 ms | 40 | 67.3, 61; again 78.5, 108 | 49.7, 0 | 53.9, 0 |
| The same at 600 ms | 40 | 64.1, 39 | 54.0, 0 | 52.1, 0 |
| 200 of 100 KB, 5 Mbit/s, 50 ms | 32 | 38.5, 0 | 42.4, 0 | 39.3, 0 |
| The same at 600 ms | 32 | 36.5, 1 | 39.8, 0 | 39.4, 0 |

The last column is [a patch](../prototypes/tcp-turns) that charges TCP packets to the bucket, and counts a late one as lost. It cut the virtual case of 200 transfers from over 180 s to 40, but gains nothing clear
on a real kernel, and would take a lossy connection's delays for congestion. The 5 Mbit/s rows are 3-4 s worse than before, which one run does not tell from noise.
A virtual connection that drops at a full queue and backs off (in the same directory) starves single connections, and failed five tests of the transport. So virtual figures of an overloaded link with TCP remain too pessimistic.

**Random loss.** At 22% of it, the bucket took eight transfers of a host for congestion. A host's first decrease now needs 35% while at most 12 transfers run. The last of eight takes 5.5-5.8 s instead of
10.4-16.0 at delays of 50-900 ms, and 2.3-2.9 s instead of 11.3-15.3 at 50 ms (three seeds). Eight or twelve on a full link of 5 to 20 Mbit/s change by at most 1.2 s either way. A phone keeps the 20%: without the bucket it takes 34-58 s
instead of 17-26.
