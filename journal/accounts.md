# Accounts

## Problem

Only a founder could recover, one group at a time, with one key each. A link needed one invitation per group, and an admin's removal
of anybody revoked it. An account must restore every group from one secret while nobody else is online, and must give a thief no way back.

## Rules

K is the account's key pair. Its secret is the account key; devices have only the public key.

**In a group**

1. Each device of an account writes an `AccountKeyRecord` with K's public key: a **registration**. It is a link invitation without expiry whose key is K.
   It needs feature level 2 and any role.
2. A registration admits a device to its author's member only, so with that member's id and present role. The proof signs the group, the registration's
   record id, the device and a generation, so it cannot be repeated under another registration or member. A host or any writer admits.
3. **A registration lasts as long as its author's device grant.** The removal or departure of that device names it, and no other removal does. So K works
   while one device that registered it is a member, and ends with the member. No donor admits under a registration whose author has gone.
4. K gets each new content key while such a registration exists.
5. An admission that the registration's revocation has not seen is void, not unconfirmed. If the revoker belongs to the same member, seniority does not protect it.
6. A restored device ranks as a link of the registration's author. It removes a more senior lost device by the existing proposal, which the hosts witness.
7. A device links another device of its account by an ordinary link invitation with one use, which it redeems for that device in the same commit. The secret is discarded,
   and the content keys are sealed to the linked device. Follow-up revocations skip such a link, since no removed member can have learned it.

**The directory**

8. It is an ordinary group that the device does not list. Its members' devices are the account's devices, and its founding **recovery key is K**. So the account key is that
   recovery key; a restore outranks every device there; and a replacement needs the present secret and a majority of the hosts. Hosts have no new code.
9. It has one row per group and device: the donors, the registration's id, and the ids of rule 7's links. Rows hold no secret, except a link code's invitations.
   Authority comes only from the directory's membership, never from a row.
10. A link code is a link invitation to the directory, for one use and 15 minutes. Its author also puts one such invitation per group into the directory, so it can go offline.

**What each device does by itself**, after an exchange with the directory's peers that began after it saw the need, and while the group is caught up:

11. It links each device of the directory that is not in the group, unless a revocation has named that device in this member.
12. It removes each device of its member that another device has removed from the directory, and each device outside of the directory that descends from one by links.
13. It revokes its member's registrations of keys that the directory has replaced, and registers the present key. Only its first registration in a group does not wait.

**Calls**

14. A removal is stored as an intent, and applied at once to the directory and to every group, later also to those that are still joining. A restored backup's removal includes its original, whose key it holds;
    if that is the remover, it first switches to a new key. If the lost device never reached a group, the remover revokes and renews its member's registrations there, which voids any proof that the device stored for a pending restore.
15. A removed device erases a group once both the directory and that group have proved that another device removed it. It keeps a group that it could not forget without force, or that has neither hosts nor another member, because a thief can remove the owner's devices too.
16. The secret is in the file `account`, and never in a group's file, under the device's key, from a restore call until its joins have ended, and for at most 60 s after the directory has arrived.
    A pending join keeps only a proof for this device, and the content keys that it has opened, sealed to itself.

**What a thief can do before his device is removed** is what its member can: link devices, remove hers, leave, register his own key. His devices are listed in the
account's status. Each registration of his ends with the device that wrote it.

## Why there is no random member key

The first design had a random key per group, which the device sealed to the account and erased. Nobody can verify that erasure. So each removal would have had to replace the keys
that the removed device had generated, in two logs that cannot commit together, and a crash between them would have locked the owner out. With K itself as the member key,
no device ever has a secret to keep, and the directory holds none. The cost is that hosts and members see one public key in all groups of an account, which they already do for each device.

## Why a key does not outlive its devices

If an admin removes a member's only phone, her key ends too, and she needs an invitation. The alternative lets a thief create an account on a phone that had none, and return after the phone's
removal: the admin cannot tell his registration from hers. Witnessing each member's first key would tell them apart only if she came first, and every proposal takes a group's joins off the hosts' head record.

## The takeover that remains

Before the owner reacts, a thief can link a device, and remove hers and the stolen one from a group. That ends K there, and he keeps her member. Three defences were considered, and none was built.

| Option | Why not |
| --- | --- |
| A registration survives a removal by its own member, unless the remover proves K | The records equal those of an owner without an account who removes a phone on which the thief has created one. His key would survive, and that is a way back in after the removal. |
| A key outranks the devices that were linked after it | Only unmodified software would obey, because the stolen grant can backdate a link. |
| K is also the recovery key of each group that she founds | It would raise a role and outlive her departure, and each replacement would need a proposal in every such group. A founder can still ask for a recovery key. |

He can also leave the group, or as an admin delete it, so no rule keeps a group for her against an active thief.

## Wrong guesses

| Guess | What showed it | Change |
| --- | --- | --- |
| Erasing the gate's invitation erases the key. | A search of all files with the device's key | [Tickets](bugs/recovery-key-in-record-buffer.md) |
| Excluding an unseen admission suffices for a revoked registration. | The simulator, in 1 of the first 30 seeds: a later promotion pinned the grant of a forced admission. | Resolution starts again without it. |
| The group's key ring sees every share. | `AccountJoinTest`: a snapshot's shares went to a temporary ring, so a restart lost the latest key. | They are saved too. |
| Own unsent commits are all that an erasure can lose. | Tests on real processes lost an attachment, and another member's only copy. | The checks of `forget` |
| A sole device has no reason to connect its directory. | Hosts that had lost their disks got every group back but that one. | An exchange at `syncOnce`, 30 s after a start, and hourly |
| A replacement reaches every group. | A device that was lost before a group had arrived left that group under the old key, which the directory refused. | An account's device accepts a replaced key for its groups. |

## Where a restore's time goes

`rig bench restore --link broadband`, 12 groups, medians of 10 in a warm JVM. The machine's load was about 30, on other cores; steal was not measured.

| Phase | Ends at | Least time | Spent on |
| --- | --- | --- | --- |
| The directory has arrived, and the group's file exists | 0.19 s | 0.10 s, one round trip | That round trip, two new files and the recovery |
| First write | 0.42 s | 0.23 s, with the group's floor | The group's join, which takes 0.25 s by invitation too |
| All groups synced | 4.4 s | About 3 s, estimated from the large group's size | Its download |

The limit is two joins in series, since the directory names the groups' hosts. Without the pause of the other joins, nothing was measured. With 200 empty groups over loopback, at a load of 60, one run took
5 s to create the account, 15 s to restore, 12 s to remove a device and 5 s to replace the key; nearly all of it opens and creates files.

## Cost in a group

A registration has about 300 bytes, and follows each join of a device with an account. The hosts accept it by their head record, so it loads no engine. Each account adds one share to a rotation. The join also causes one
commit in the directory, and for a sole device one reconnect. Neither was measured on a loaded fleet.

## Planted faults

Each patch ran on the 17 of seeds 1-200 that enable `ACCOUNTS`, without other features. The unpatched code passed 290 such seeds.

| Patch | Failing seeds | Invariant |
| --- | --- | --- |
| `account-key-outlives-device` | 7 | `ACCOUNT_EXCLUDES` |
| `replaced-account-key-stays` | 7 | `ACCOUNT_EXCLUDES` |
| `removal-spares-linked-device` | 4 | `ACCOUNT_EXCLUDES` |
| `erasure-of-unsent-write`, in its first form | 8 | `ACCOUNT_ERASES` |
| `account-key-without-content-keys` | 11 | `ACCOUNT_EXCLUDES`, `ACCOUNT_HAS_ALL_GROUPS` |

## Next steps

- Exchange the directory when any group's host withdraws a confirmation. A refill now takes up to an hour.
- A device can add a key while it runs (`DeviceNetworks.addKey`). `Group.removeDevice` of a copy should use that too, which closes the known issue for a live original.
- A copy that started before its original's removal is a device of its own, and stays. Nothing tells it from the owner's restored backup.
- The simulator's scenario has no dormant groups, restored backups or purges, and one step per heal. `AccountTest` and `AccountRemovalTest` cover the last two.
- A restore in a new JVM took up to 1.30 s of its 0.89 s budget, in 5 runs with a median of 0.80 s.
- `AccountTest.keyRestoresEveryGroupWithItsMemberAndRoleWhileNobodyIsOnline` once found an uncovered group in a synced account. The likely cause is fixed: a reader did not await a due level raise. That failure was never reproduced.
