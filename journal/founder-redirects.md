# A classroom joins a founder on a slow uplink

300 devices join 2,000 rows in a minute from a relayed founder with 5 Mbit/s. The target is a p99 of 6 s; [the first
rules](one-flight-join.md#relieving-a-founder-on-a-slow-uplink) took 8.8 s on the byte-level rig. **The target is still missed.**

All figures are single runs of one seed in virtual time, on `TestGroup`: 160 KB of rows, five random arrivals a second, 50-900 ms to the founder,
the sum of both delays less 50 ms between joiners, no loss, and one write after each join. Joiners have uplinks of 5 Mbit/s over UDP and 20 Mbit/s over TCP.

## The limits

The founder can serve at most half of the joiners. A redirected join takes three round trips over UDP and four over TCP, which are 5.4 and 7.2 s
at 900 ms. So the founder must serve the distant joiners, and send the others to near writers.

A first flight does not show its sender's distance. The founder therefore redirects everyone at once, and serves those that have not
acknowledged the redirect after 1.5 s. That needs no new message.

## Options

p99 in seconds. Each row adds to the one above, unless it says otherwise.

| Rule | UDP, 100 joiners | TCP, 100 | UDP, 300 | TCP, 300 |
| --- | --- | --- | --- | --- |
| Before: busy while three transfers have unsent data; redirect after 0.5 s | 8.0 | 8.6 | 15.3† | |
| Redirect at once, to the nearest writers | 7.2 | 7.4 | | |
| Busy also needs a backlog at the estimated rate and a wait of 0.3 s; serve round trips over 1.3 s whenever not busy | 12.9 | 7.5 | | |
| No wait; pace those transfers to 80% of the uplink | 6.1 | 6.0 | | 9.3‡ |
| The same, but serve no redirected joiner, with three targets | 7.6 | | | |
| Pace to 67%, for round trips over 1.5 s; an overload lasts while the demand does | | | 13.8 | 7.0 |
| The same with 50%, 1.4 s and eight targets | | | 10.8 | |
| Other writers redirect only after 1 s; targets within 250 ms of the nearest, not 150 | 5.2 | | 10.2 | 7.0 |
| **No paced transfer while another has unsent data** | | | **7.4** | |
| Instead, as a diagnosis only: the founder dials no member | | | 6.7 | |

† At 9de77db0, before repair symbols were limited. ‡ For round trips over 1.4 s.

With 300 joiners, the bold row has a median of 3.8 s and a p90 of 5.7 s.

## Findings

- **Over UDP, unsent data is no sign of a full uplink.** A transfer waits a round trip for the joiner's first acknowledgement. A founder with
  100 Mbit/s redirected 48 of 100 joiners, for a p99 of 7.5 s. With the backlog condition it redirects none, for 3.7 s.
- **The founder's member search is the remaining bottleneck over UDP.** It dials joiners that another writer has admitted, and those sessions
  take 11.9 of the 26 MB that it sends.
- A wrong guess was that `ReliefPeriod` ended before the donor's first route had arrived. Waiting for that route changed no figure.
- Over TCP, the slowest joins are distant joiners that arrived while the founder served another, and took four round trips.
- Runs with 100 joiners misled: the fan-out grows with the square of the group, and a late joiner needs 330 KB.
