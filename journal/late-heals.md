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
