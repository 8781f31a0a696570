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

## Who may erase after the timeout

The first rule let every machine erase after 30 days, once it had converged for 10 s with any peer but the deleter.
That failed both ways. A remover that returned later restored the group without the writes that it lacked. And in a
group of more than 9 devices, passive sessions end before 10 s, so a device never erased (seeds 48151, 48711, 93601).

| Option | Assessment |
| --- | --- |
| The hosts make the deletion final after 30 days | Nothing is restored in part, but the remover erases the last copy. Two modified hosts and any former admin could erase every device. |
| Seal the log to the senior admins, and forget the key | Loses nothing, but never frees a byte, and needs a second key protocol. |
| No timeout | One former member keeps the log on every host forever. |
| No machine erases while a senior admin is silent | A founder's replaced phone outranks the new one, so hosts would often never erase. |
| Only devices with commits of their own wait for the senior admins | Chosen. Every write stays with its author, and hosts still erase after 30 days. The rule reads receipts, not sessions. |

The price: after a junior admin's deletion, writers keep their encrypted logs for at least 30 days, and until they
forget the group if a senior admin's device is lost or has detected a clone.

A host deletes the records, and leaves their bytes to RocksDB's compactions. Snapshot chunks share blob files with other
groups, so forcing them out would rewrite the whole store, and need as much free space again. That was not built: the
bytes are ciphertext, and the file system would keep them in its free blocks anyway.

## What no rule can provide

In run 1, an admin deletes the group, and device D is lost. In run 2, D is offline, and holds the deleter's departure
or has applied the recovery key. All other machines receive the same messages in both runs. A rule that ever erases in
run 1 therefore erases in run 2. Likewise, a receipt proves a key and not a disk, so a clone that has never seen an entry
of its original signs for both. Waiting for every device that might hold such a record is the rule without a timeout.

## Faults found

| Found by | Fault | Fix |
| --- | --- | --- |
| Simulator, seed 769 | A clone of the remover signed the receipt for their common key, and all other machines erased. | A device that has ever received an entry of its own signs none. A clone that has never seen one is indistinguishable from the remover. So writers keep their logs for 30 days after a junior admin's deletion, whatever the receipts say. |
| Simulator, seed 450 | One corrupt entry made the replay fail forever. | The entry is deferred and fetched again. |
