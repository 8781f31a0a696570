# The last seconds of a heal

## Problem

In 100,000 simulator seeds, seven heals with links still cut took 10.2-11.6 s. At 900 ms a path of three hops leaves 0.7 s
of the budget, so any avoidable round trip is a failure. Each trace was followed along the path of the last write.

| Seeds | Time was lost because | Fix | That heal, before and after |
| --- | --- | --- | --- |
| 82937, 94664 | A host told its devices of an unreachable host only after the timeout. | It tells them at the suspicion, a second earlier. | 10.4, 9.5 s |
| 54785 | A restarted host had not yet tried the other hosts, so a device took it as sufficient and cancelled its other dials. | `checking_hosts` keeps those dials running. | 11.6, 7.5 s |
| 95549 | A stream opened after the dial missed the first frame, and waited for the handshake. | The frame is built when the socket has connected. | 11.2, 9.5 s |
| 47124 | An earlier fault had used up the budget of a passive session, and each change of route only extended its window. | A change 4 s later renews the budget. | 10.2, 4.0 s |
| 41322 | Entries before a snapshot in the log stay tips, so a device resent them and the 500 KB snapshot to six peers. | It assumes them, which the receiver verifies. | 11.3, 4.5 s |
| 33632, 55253, 62041 | A device withheld its tips from a second host until its upstream had finished, to avoid duplicates. | Not if that host holds more, or the upstream is suspected or cut off from it. | 11.0, 9.5 s |
| 62041 | In a failover, the next host got only a hash, which costs a round trip. | It gets the tips for 2 s after a suspicion. | |
| 48588 | A host assumed that a device held what its clone had written. | No assumption about a device that has two connected instances. | |

Times after a fix are rounded up to the check's 500 ms. The first six fixes were measured together.

## Not done

- **Reporting an untried host as unreachable** needs no new field, but every addition to the fleet would then make all
  devices of that host's groups dial all members.
- **A membership proof in the opening message** would save the round trip of a peer that has missed the caller's
  admission (82937 and 94664 had one). It is 3-5 KB per attempt and peer, which is most of a second at 1 Mbit/s.
- **A new TCP attempt beside one that has been pending for 2 s** let seed 5000572 (11.1 s) pass, but a heal of a one-way cut
  then started a second session (`DialingTest`).

## What remains

The tail has many causes, each about once in 100,000 seeds. The fixes were guided by seeds 1-100,000, so that range
understates it. A search of the seeds 200,000-225,000 that have 900 ms on every
link, after the first six fixes, found two more that were not fixed. Both had 1 Mbit/s links, with about a third of the
directions cut or a clone. In 209410 (12.1 s) a device first had to learn a new host list from a former host, and then dial
again. In 214074 (11.1 s) a clone caused a false assumption on a congested link.

On real processes, the hostless heal after 300 s of isolation took 9.6 s in one run and 11.0 s in another, although the second
machine was then running no other heal and no simulator. So contention from outside does not explain it. It has not been traced.

## The open seeds

These fail on commit a5d58fae. A model followed the last write through each trace, most of them on 7a485dab; no cause was confirmed by an experiment unless a test is named.
None exceeds 10 s by delay and transfer alone. Of 3,000 new seeds on 7a485dab, three had a late heal.

| Seed | Heal, s | Where the time goes |
| --- | --- | --- |
| 1500 | Over 70 | Two hosts with many groups are cut off from each other, and the third passes nothing on. `ManyGroupsTest` waits 225 s, for the periodic comparison. |
| 90001951 | Over 70 | The author reaches only a member that joined in its absence. That member [dials no earlier one at its own relay](bugs/relayed-members-not-dialed.md) once it has its neighbors. |
| 8002001 | 28.2 | The first flight to the only reachable host leaves 9 s after its dial. On 7a485dab it left at once, and the heal took 18.4 s: a large commit is stored and forwarded on five links of 1 Mbit/s. |
| 91002219 | 17.8 | UDP has just been blocked, and the retry budget reaches the only host after 15 s. |
| 157 | 15.3 | A restored clone needs a checkpoint. Its request waits behind its own backlog until 8.1 s, and the snapshot costs another round trip. |
| 44005333, 5003902 | 10.8, 12.1 | UDP was blocked during an old dial, which tries TCP in every fifth round: the host hears of it after 7.7 s. |
| 90002193, 5000955 | 12.2, 11.2 | UDP is blocked; new TCP connections, and then an offer and a request on the way. |
| 71986 | 10.2 | A restarted host with many groups holds its devices for 5.7 s, and then needs a session with another host. |
| 90001386 | 11.8 | Two paused hosts each wait 5 s for an owner that they cannot reach, on a path of five hops. |
| 14002177 | 11.2 | The author's session with the useful host stays passive for about 4 s, because its upstream has not reported a cut. |
| 44010812, 8000411 | 12.3, 11.9 | An empty host or a restored author needs a proof, and the backlog then crosses two links of 1 Mbit/s. |
| 80196, 7001561 | 11.9, 12.5 | Large commits are stored and forwarded by two or three hosts, on links of 1 Mbit/s. |
| 80271 | 10.3 | A new clone's write reaches a host after 8.4 s, and needs two more hops. |
| 7000938, 39410245, 39410295 | 11.8, 12.8, 10.1 | Not traced. The first and the last have no UDP. |

Seeds 5244, 70810, 382191 and 5000572 failed on earlier commits, and pass now. No fix explains that, so their courses may only have changed.

**The rows on members that do not find each other stay open.** Each needs devices or hosts that keep dialing members which are almost always just offline, or a new message by which a member asks its relay for later ones.
