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
12. It removes each device of its member that another device has removed from the directory.
13. It revokes its member's registrations of keys that the directory has replaced, and registers the present key. Only its first registration in a group does not wait.

**Calls**

14. A removal is stored as an intent, and applied at once to the directory and to every group, later also to those that are still joining. If the lost device never
    reached a group, the remover revokes and renews its member's registrations there, which voids any proof that the device stored for a pending restore.
15. A removed device erases a group once both the directory and that group have proved that another device removed it. So a thief cannot make a device erase the only copy.
16. The secret is on disk, under the device's key, from a restore call until its joins have ended, and for at most 60 s after the directory has arrived.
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
