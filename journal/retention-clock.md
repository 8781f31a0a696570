# The clock of a retention period

## Problem

Dropped rows and a deleted group's log are kept for 30 days, because a late demotion can void the drop or the
deletion. Each machine measured those days as the difference of two readings of its wall clock. Simulator seed 80091
moved an admin's clock 31 days ahead: it wrote tombstones, and the voided drop brought back an empty table on every
device. The mirror image has the same effect: a clock that is behind when the drop arrives, and is then corrected.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| Add up monotonic time | A phone app that runs five minutes a day would need 24 years. |
| Credit at most one day per reading | Survives one jump, but still trusts one clock, and needs a daily timer in idle groups. |
| The timestamps of other authors' commits | Hosts cannot read them, and a deleted group has no new commits. |
| A signed record from each machine whose period has ended | Can be verified later, but costs a record kind, and a record per machine and drop. |
| **Peers report their clocks; both readings must agree** | 8 bytes per stream and direction, and one rule for drops and deletions. |

`ConfirmedClock` holds this machine's reading and the latest peer's, which it advances by monotonic time. A period
starts at the later reading and ends by the earlier. If a stored start is later than both readings, a clock was
ahead then, and the start moves back; otherwise one wrong year would postpone the erasure by that year.

The machine's own clock is always one of the two, so no peer can cause an erasure either. That is why the reading
can come from any peer of any group, which matters on a host: the devices of a deleted group rarely return.

## Price

A machine that meets no peer after a restart, or only peers whose clocks are far behind, erases nothing by timeout.
Periods that version 0.1.0 began start again, once, because no peer confirmed their start.

## Whose clock counts

Simulator seed 700715 showed that a removed device's probe replaced the peer's reading, and so delayed an erasure. It
could equally confirm a wrong clock. Only a member, a host or a joiner's donor counts now.
