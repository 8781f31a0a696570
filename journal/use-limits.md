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

## Competing proposers

On a slow link, a joiner hedges to all three hosts, and each proposed it. With randomized backoff they kept preempting
each other: ten single joins at 900 ms took 11.1 to 23.4 s in virtual time, and 5.7 to 10.4 s at 450 ms. A host now
starts no round while it has promised another's, and a proposer announces its decision. All ten take four round trips,
7.2 and 3.6 s. A delay by host rank was rejected, because it would slow every join while the first host is down.

## Admitters that lose their disks together

A single admitter, or a whole majority, has no other admitter to recover from. The admitted devices hold their
admissions, though. "Catch up with the known members" is not enough: a backup from before the first use knows no
member, and hosts never dial devices. The devices do redial the admitter. So after a restart it neither decides nor
votes on an older limited invitation for 10 s, the convergence budget. With every admitter restored, the second
joiner of a single-use invitation is rejected with 0, 1 and 3 hosts, at 50 and 900 ms. Without the wait, five of those six cases fail.

The price is 10 s for the first such join after the inviter's app restarts in a group without hosts. With three hosts,
the other two decide meanwhile.

## Detecting the loss

That wait does not help if the admitted device is offline. An admitter now refuses wherever it has a sign of lost data.

| Sign | Proves |
| --- | --- |
| A host's storage directory is newer than the invitation | An erased disk |
| A marker file has another inode number or change time than the last start recorded | A copied directory, or restored files |
| A device receives the invitation during its own join | An erased disk, or a forgotten group |
| A peer sends the machine an entry of its own | A restored or cloned disk |

A sole admitter then rejects the older limited invitations for good. Among three hosts, a decided use is on at least
two, so recovery is complete if at most one has lost its votes. Each recovery reply says whether its sender has, and
with two such hosts none votes again. Counting the admissions in the log instead was rejected: the admissions that
matter are those that no reachable machine has. The price is the remaining uses, and a new invitation works at once.

The age of the group's copy on a host was rejected as a sign, because a host normally gets a new group after its first
invitation. The directory's age errs only if the inviter's clock precedes the installation of two hosts, and then
towards refusal.

The marker came last, because this entry had wrongly claimed that no restore is detectable without a peer. The kernel
sets a file's change time, so no tool that copies files can preserve it. The marker is renewed at each start, because an
incremental restore would skip a constant file. Its fingerprint omits the device number, which can change at a reboot.
It costs no fsync: a torn record reads as a restore, which errs towards refusal.

## What cannot be detected

Take an invitation with one use, and a disk image of every admitter from before that use. In run 1, the admitters restart
and device B asks. In run 2, device A is admitted and goes offline before any other machine learns of it; the
admitters are restored, restart at the same time as in run 1, and B asks. Disks, clocks and messages are equal in both
runs, so any protocol answers B alike. Refusing in both would end every limited invitation at each restart. Only a
counter that an image cannot reset would separate the runs, and ordinary disks and phones offer an app none. The same
argument holds for two clones that cannot reach each other.

Withholding the key until an admin confirms would not help: that admin sees the same in both runs.

So the effect is bounded instead. Membership never contains more than `max_uses` devices of one invitation: once the
records meet, the later admissions are void on every machine, and the next write uses a key that they cannot derive.

| Choice | Reason |
| --- | --- |
| Void, not unconfirmed | An unconfirmed device can still write. |
| Order by the admitter's clock, not by record sequence | A restored disk repeats sequences, so the later admission would often win. |
| Confirmed members, and those with a role change, come first | An inviter cannot displace a member that has since been promoted above it. |

## Replaced admitters

The admitters are not reconfigured. The simulator's fleet changes (seeds 1166 and 1713) showed joins that waited
forever: new hosts parked the request, and a restarted admitter waited for a host that had gone. Both now reject it as
expired.

That became a regression when device links got a default limit of one use. A device with a stale host list, such as the one
in an app's credential, named former hosts, and its new link was rejected (tested with 1 of 1, 2 of 3 and
3 of 3 hosts replaced). Only the last option was built.

| Option | Assessment |
| --- | --- |
| The inviter counts the use | Exact, but the link then fails while the inviter is offline. |
| The inviter names the hosts in a second record, after its next sync | Exact, but every join then depends on that record. |
| The former hosts hand over their votes | Exact, but they may be gone, or may never have stored the group. |
| The present hosts take over, starting from the recorded admissions | Chosen. It changes only joins that were rejected. |

A use that the former hosts have admitted but not passed on is missed, and the later device is removed when the records meet.
So only a link with one use sets `replaceable_admitters`. While a majority of the named hosts remains, they still decide, and
one of them that restarts after the link's creation still rejects it.

**That rule was reverted** (it is commit e197c556). It let a second device use a one-use link, with its member's full rights,
and a use limit must never be exceeded.

No takeover is safe. To the new hosts, former ones that are gone look like former ones that are cut off and have not seen the new
list, and those may admit. A second record by the inviter has the same flaw, because a disk image of the inviter can write another.

**So the list is refreshed before the record is written.** `createInvitation` with a use limit waits until the group has caught up, at most
until 10 s after it was opened; a device that has reached no peer by then is offline. That changes no rule of the agreement
(`StaleHostListTest`). A link that an offline device creates after a majority of its hosts was replaced is still rejected.

Counting a replaced admitter as an erased one would let a restarted admitter recover from the third alone (`RestartedAdmitterTest`).
That was built and discarded: a restart can be a restored disk image, so one such restore and a replacement would exceed the limit.
Recovering at the start instead of at the first join was designed, but not built. A completed recovery outdates every sign of loss from that
process, so a restored host would ignore an entry of its own that a device returns later. It also needs an index of the groups with open
invitations, and does not help if the replaced host failed before the restart.

## A data directory that is dated in the future

In seed 516301, a sole host was erased under a clock that was a year fast, and afterwards rejected every limited invitation. It cannot
tell that from a clock that is a year slow now, under which an old invitation would pass as new. So it still rejects, names the offset,
and the operator resets the date.
