# Closing invitations that have ended

## Problem

Content keys are sealed to each invitation, so that a host can admit while every member is offline. Expiry was only
checked at admission. The text of an expired invitation, with a copy of the log, therefore decrypted every later commit,
and each rotation sealed the new key to it again.

## Options

Only the last was built. The sizes are calculated from 122 bytes per share.

| Option | Assessment |
| --- | --- |
| Each writer treats an ended invitation as unsafe | Needs no record. But all writers rotate at once, a joiner's first write pays for a rotation, and one fast clock withholds keys that the others then grant again. |
| Write a revocation | Needs an admin online. It also makes a device unconfirmed that was admitted just before the expiry, and lets one wrong clock end a valid invitation. |
| Wrap the new key under a second key that only devices hold | A closure of constant size, for a second key hierarchy with its own rotation. The next step if large groups use many single-use invitations. |
| Any writer records a closure, which affects keys but not admissions | Chosen. A wrong or malicious closure only makes a joiner wait for a member's grant. |

- **A void closure counts too.** Otherwise the removal of its author would grant the invitation every key since.
- **The delay grows with the square of the group.** Closing 300 single-use invitations one by one adds at least 5.5 MB, which
  every later joiner downloads. A classroom that joins within 30 minutes causes about one rotation. A group that reaches 1,000
  devices with hours between single-use joins would still pass the 48 MiB for control records.
- **Writers wait by rank, 4 s apart, and only while caught up.** With a random delay as short as that of key grants, several
  would rotate within one round trip of 3.6 s. `InvitationClosureTest` counts one rotation among five writers at 900 ms.
- **A donor tells the joiner the fleet's time.** The simulator found a joiner that had only its host's slow clock to go by
  until its next reconnect, and so would have closed an invitation an hour late.
- **Staged commits enter the log before any control record of their device.** In seed 2032337 a closure became due in the flush of
  a small commit, which was already encrypted under the old key, and so followed the closure in the log. Only the records that a caller
  appended had kept that order; `ReplicaState.appendControl` now keeps it for all.
