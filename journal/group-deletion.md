# Deleting a group

## Problem

A deletion was never void, and a machine erased everything on its arrival. A removed admin therefore needed only one
host or admin that had not learned of the removal: that machine vouched for the deletion, and all others erased too.
Two honest admins could cause the same loss across a partition.

A machine that lacks the removal holds exactly the records of a legitimate deletion. No check at arrival can separate
the two cases, so the erasure itself has to wait.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| Erase at once, and refill from the machines that knew | Loses the writes that only misled machines held. With the remover offline, that is every write since then. |
| Erase once the more senior admins have signed | The founder has no senior, yet can leave and then delete. Any member can apply the recovery key offline. |
| Erase once all present machines have signed | The author first removes the machines that know better, or changes the fleet. One lost phone prevents the erasure forever. |
| Hide the tables instead of erasing them | Needs no rebuild, but leaves the rows in the SQLite file, and a check on every read path. |
| Erase the tables at once; erase the encrypted log when every machine ever recorded has signed, or after 30 days | Chosen. A void deletion replays the log. |

Commits keep replicating during the retention, so the hosts get a misled device's last writes. Idempotency keys survive
the first step, because the log cannot restore them. A receipt costs each machine one small control record. An idle
group has no timer on a host, so the daily scrub ends its retention.

The price: a group with any former member or lost phone keeps its ciphertext for 30 days.

## What no rule can provide

A remover that stays offline looks like a lost phone. Any rule that ever erases despite a lost phone therefore also
erases despite a long enough absence. After 30 days, the group is restored from the machines that knew of the removal,
without the writes that they lacked. A device that could deliver its commits only to the deleting member keeps its log
beyond that.

## Faults found

| Found by | Fault | Fix |
| --- | --- | --- |
| Simulator, seed 769 | A clone of the remover signed the receipt for their common key, and all other machines erased. | A device that has ever received an entry of its own signs none. A clone that has never seen one is indistinguishable from the remover. Treating its receipt as final was rejected: the remover would erase the last copy. |
| Simulator, seed 450 | One corrupt entry made the replay fail forever. | The entry is deferred and fetched again. |
