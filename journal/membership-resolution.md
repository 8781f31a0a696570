# Membership as a function of the record set

## Problem

Admins change membership while partitioned, and a removed admin can backdate anything. All machines must agree, an
admin must remain, and a host must load 3,000 groups and admit 1,000 joiners a second.

## Options

Only the third was built. The first two were rejected on paper.

| Option | Why not |
| --- | --- |
| Replay in timestamp or Lamport order | The removed admin chooses its own timestamp, so it removes its remover first. |
| Replay a causal graph in topological order, with removals first | Every admission must name its parents, and concurrency needs ancestor sets. The tie-break needs seniority anyway. |
| Records name the *grant* under which they are written; a revocation lists what it had seen | Chosen. Grants form a graph rooted at the founder, which is also the seniority order, so revocations apply in one pass. Arrival order is irrelevant, causal or not. |

The price is 20 bytes in a removal for each record of the removed device and each use of a revoked invitation. An
admission has 169 bytes and is included in constant time. A load from disk verifies no signature. Times are in
`docs/membership.md`.

## Decisions

- **A device grant's id is a hash of invitation and device.** A hedged join is admitted by two hosts, and must be one
  member. It also makes a replayed proof useless after a removal.
- **Admin and link invitations are admitted only by hosts and the inviter.** Otherwise an admin could admit a second
  key of its own with a smaller sequence, and outrank its peers.
- **The recovery key is fixed at founding.** With a later record, the thief of the founder's phone writes a competing
  one, and nothing in the records tells which came first. As an invitation it needs almost no code of its own.
- **A removed admin's unseen removals are void, unless a host or writer had stored them**; see
  [below](#a-removal-by-an-admin-that-is-being-removed). A `REMOVED` device asks again, with backoff, and believes a peer
  that holds the removal or knows that its author is no longer an admin.
- **A deletion can be void too**; see [group-deletion.md](group-deletion.md).
- **A removal rotates the key only if a commit followed the remover's last rotation.** Removing 300 members one by
  one, with a rotation after each, adds 5.4 MB of control records that every joiner downloads. The first version
  therefore left rotation to the next write. But then every member that writes within a round trip rotates: by
  calculation up to 11 MB for one removal among 300 writers, against a limit of 48 MiB. That can still follow a
  departure, or a series of removals.
- **One HPKE encapsulation per recipient.** A shared ephemeral key would save about a quarter of the 122 KB for 1,000
  members, but leaves RFC 9180.

## Faults found

| Found by | Fault | Fix |
| --- | --- | --- |
| Property test, 1 of 25 seeds | The constant-time path kept an ignored resignation after a new admin was admitted, so roles depended on arrival order. | An admission that can affect revocations recomputes the resolution. |
| Property test, 12 of 1,500 | A key reached only readers before its author was removed, and only writers granted keys. | Readers grant too. Writers do not rely on a reader's grant. |
| Property test, 4 of 1,500 | Confirming an admin activated its earlier removals, once of the confirmer. | A confirmation lists the records that stay excluded. |
| Simulator | A backup had the device's key but not its latest invitation. Nobody granted it keys, and rows were silently missing. | A device with several grants, or one that presents another invitation, gets keys directly. |
| Simulator | A device that a removed admin had admitted was refused forever, but never told. | The removal evidence is computed on top of the device's own proof. |
| Review | A writer's stolen first device undid its removal by removing the owner's newer device, which ranks lower. | The revocations of non-admins do not invalidate each other. |
| Review | Forgetting a group discarded a departure, removal or deletion that no peer had yet. | It waits for a peer, and else refuses. |
| Review | One commit under a key that nobody could open blocked every later join, also after its author's removal. | Members report invalid shares, and a joiner waits only for keys that a present member holds. |
| Review | A grant, or the rotation of an unlimited group, could exceed the size of a record, which fails every write. | Grants are split, and admission stops at 3,000 devices. |
| Protocol test | After a fleet change, members on the old hosts never heard of it. | The author delivers it to the old hosts, which stay trusted with ciphertext. |

Two failures were the test's own. It let a removed device keep an open invitation that no record tied to it, which
is a bearer's right. And it expected grants to end after one round, while a reader's grant takes two.

## Independent check of the two grant rounds

The test was wrong to expect grants to end after one round. In each of the three failing seeds (817, 829, 837), the
round's last grant is a reader's, which an admin then repeats by design. But the change was not as strict: it also
moved the lock-out assertion behind the second round. That assertion now runs after the first round again, and takes
the members from their roles instead of from `KeyAccess`, which is under test. Only termination gets a second round.
All 2,008 cases of `-Dmembership.seedCount=2000` pass.

## A departure that omits its author's grants

An invitation and a departure that does not list it are the same two records, whichever came first. So a departing
admin could void everyone that it had invited. Only another machine knows the order. Only the last option was built.

| Option | Assessment |
| --- | --- |
| Ignore `seen` in a departure | A former admin invites forever. |
| Use the order of the hash chain | A restored disk may fork the chain. |
| Refuse a departure that omits stored records | Its author sends it through a second key, or to a stale machine. |
| Any machine attests what it stored first | One stale device or empty host readmits the former admin. |
| Every machine attests or objects | A record per machine and departure, and one stale objection voids members again. |
| A majority of the hosts attests; without hosts, the most senior remaining admin device | Chosen. One stale or empty host can neither void nor readmit. An honest departure causes no record. |

A departure is thus final once its witnesses have it. Until then its author can still invite, as it could before it
left. It cannot delete, because a deletion is never attested.

| Found by | Fault | Fix |
| --- | --- | --- |
| Review | A second resignation with a smaller sequence voided the first, and could remove other members. | All resignations of one author apply, and may name only its own member. |
| Protocol test | In the round trip before the attestations, the removed member counted as present, and was granted the new key. | First fix: withhold keys where the removal had arrived first. The remover's senior gets the records in the other order, and still granted. Then every device withheld for 10 s, until receipts replaced that. |
| Protocol test | A device removed by a former admin stayed removed if nobody else had that record. | A peer also answers if it knows that the author is no longer an admin. |
| Simulator, seed 8704 | An invitation that an unconfirmed device had presented got no new keys, and its next joiner got no grant either. Two places decided whether an invitation has the keys. | Both use one rule. |
| Simulator, seed 9517 | A device that left offline and joined again waited forever: the donor saw a member, and wrote no admission. | The join proof lists the grants that the joiner knows to have ended. |

## A removal by an admin that is being removed

A junior admin removes a member while a senior one removes the junior. The member must stay removed. The first rule
needed a majority of the hosts to attest, after the senior's record had arrived. Without hosts, or with one of three
reachable, the member came back. And until the attestations arrived, every device had to withhold keys, for 10 s.

| Option | Assessment |
| --- | --- |
| Keep every removal | A demoted admin stays connected, and could remove members forever. |
| A void removal leaves its target unconfirmed | No leak, but that admin could stop every member's keys again and again. |
| Any host or writer attests once the author's removal arrives | Keeps the 10 s. |
| Any host or writer signs a receipt as it stores the removal | Chosen. It is the rule for late writes. The receipt precedes the new key in the signer's log, so nobody waits. |

It costs three small records per removal with hosts. Without hosts it costs up to one per writer, and none for a founder
without a recovery key. Demotions and revoked invitations are kept in the same way. The price is that one stale writer
lets a former admin remove members, which an admin repairs with an invitation. A readmitted member's reads cannot be
repaired.

If only the target has seen the removal, no receipt exists. The target then leaves as soon as a peer treats it as a
member, so it is never writable again, and the others agree.

No rule can keep a removal that reached nobody. In run 1, the junior removes the member offline, and then learns of its
own demotion. In run 2, it learns first, and writes the same record from a backup. Every other machine receives the same
bytes in the same order, and run 2 is an out-of-role entry.

| Found by | Fault | Fix |
| --- | --- | --- |
| Simulator, seed 17650 | The target had already left, and its second departure threw. | It writes none. |
| Simulator, seed 76017 | Two clones both left and were invited again as a reader. Only writers could forward a second departure, so every peer refused one clone forever. | Any other member may forward it. |
| Simulator, seed 303945 | The target held its remover's departure. Its peers had stored the removal first, so their notice ended before the receipts, and never convinced it. | The second notice is computed on top of all records in the target's proof, not only those that the sender lacks. |
| Simulator, seed 302918 | The check was wrong: it did not allow that an unconfirmed device's invitations and admissions are void. | It allows that for the devices that depend on them. A review narrowed this: the first version let any redeemer of a revoked invitation count as unconfirmed, even if every revoker had stored its admission. |
