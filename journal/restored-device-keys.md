# A new key for a restored device

## Problem

A backup holds the device's key. After a restore on a new phone, removing the lost phone removed both.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| Write under a new key at once | If the link proves void, no peer accepts those commits, although they were acknowledged. |
| Switch the whole device when all groups have stored the link | One group without a reachable peer blocks the others. |
| Keep the old key for connections, and prove the new one per stream | One socket, but every use of a peer's id in the sync code gains a second case. |
| Each group switches by itself, with one network per key | Chosen. A switch is a reload of the replica, as after a storage failure. |

- **The new seed is derived from the first one and a salt.** The key store keeps its single entry, and the lost device lacks the salt.
- **The device keeps answering for its old key** while that is a member. A peer that was offline knows no other, and
  invitations name it. So a device can dial itself, and refuses that stream, or it would count itself as a replica.
- **A late link grants nothing.** The existing unconfirmed state allows writes, and a thief can copy a directory too. A removed key's entries
  are refused, so the link carries both signatures, and the refusing peer repeats it for the admins, at most 8 per member.
- **A join and a recovery switch first.** Under the old key they would also readmit or promote the lost device.

The simulator's `RESTORED_KEYS` scenario covers the link, the switch and the confirmation. A switch that does not wait for a peer
failed 5 of its seeds up to 100. One seed showed that a host which lacks the confirmation can stop a confirmed device once more,
until its next probe.

## What remains

A fixed port [answers for every key](bugs/restore-strands-offline-member.md), but its sessions carry outgoing streams for only one.
A change of ownership [after a crash](bugs/chown-counts-as-restore.md) counts as a restore, and adds a device id.
