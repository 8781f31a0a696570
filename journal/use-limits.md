# Use limits

## Problem

Three hosts admit joiners independently. A limit must hold with one of them down, and when one comes back with an
old or empty disk.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| Divide the uses among the hosts | A single-use invitation fails when its host is down. |
| Admit freely, and void the surplus later | The surplus devices have already read the group. |
| Single-decree Paxos per use | 50 joiners at three hosts compete for the same slot, ten times in a row. Recovery merges a state per slot. |
| One Paxos register that holds the list of claimants (CASPaxos) | Chosen. The acceptor is the same, with one record per invitation. One round, two round trips between hosts, serves every joiner that waits at that host. |

## Which invitations a restarted host may vote on

A host cannot detect a restored disk, so every restart is suspect. Waiting for all other hosts after each start is
safe, but then no limited invitation works while a host is down, even a new one. So the host must know that an
invitation is newer than its process. The other running host cannot tell it: a host that was erased after deciding
with the stopped one looks exactly like one that never voted.

That leaves the creation time in the invitation. Trusting it is unsafe if the inviter's clock is ahead. So a vote cast
before that time, by the voter's own clock, counts only if all hosts vote. Any vote that a majority relies on is then
later than the creation time, and so is the voter's next start. Safety depends only on a host's clock not going
backwards across a restart. A wrong inviter's clock costs only the tolerance of a stopped host.

## Results

In virtual time, 50 joiners for 10 uses end with exactly 10 members: with three hosts, with one of them down, with one
host, and with none. So did each of 100 seeds in which every joiner reaches one host while hosts restart and one is
repeatedly erased or restored (`-Dmembership.seedCount=100`).

With recovery disabled, the six random seeds of the default run still passed. Only the directed test, in which a
restored host meets the host that missed the vote, failed. That test is therefore the evidence for recovery.

## Admitters that lose their disks together

A single admitter, or a whole majority, has no other admitter to recover from. The admitted devices hold their
admissions, though. "Catch up with the known members" is not enough: a backup from before the first use knows no
member, and hosts never dial devices. The devices do redial the admitter. So after a restart it neither decides nor
votes on an older limited invitation for 10 s, the convergence budget. With every admitter restored, the second
joiner of a single-use invitation is rejected with 0, 1 and 3 hosts, at 50 and 900 ms. Without the wait, five of those six cases fail.

The price is 10 s for the first such join after the inviter's app restarts in a group without hosts. With three hosts,
the other two decide meanwhile.

## Not solved

If the admitted device is offline too, nothing records the use. The admitters are not reconfigured: after a host
is replaced and another restarts, the invitation is rejected as expired.
