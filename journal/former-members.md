# What a former member costs

## Problem

With commit 42a1f311, a group of 500 rows and 850 former members cost a joiner 2.0 MB and 2 s. Three lists grew with the history, and each was repeated in every
later record of its kind: a rotation's removals, a removal's known invitations, and an invitation's sequence per writer. Every removal and receipt also
discarded the resolution. The goal was 700 KB for 1,000 former members, within the budget of 2 RTT + 1.5 B / R + 0.2 s.

## Method

Three hosts, and a joiner on the packet-level `broadband` link (20 Mbit/s, RTT 100 ms). Members join in cohorts of 25 with one invitation, each writes once, and
the founder removes them in a row and writes. A script outside of this repository drove the Java API; `rig bench join --former-members 1000 --cohort-size 25`
builds a like group, and has not been run to its end at that size. Bytes are those on the link, with packet headers and repair symbols. Each row is one run.

| Build; each row adds to the previous | Former members | Control records; their bytes | Joiner's bytes |
| --- | --- | --- | --- |
| 42a1f311, stopped by the script's time limit | 650 | 3,334; 1,322 KB | 1,580 KB |
| Lists as differences, and packed entries | 1,000 | 5,137; 1,231 KB | 893 KB |
| Two hosts sign a series of removals once | 1,000 | 3,292; 958 KB | 764 KB |
| The rotation follows the series | 1,000 | 3,162; 813 KB | 620 KB |

The first step was not measured in its two parts. The differences alone leave the 1,345 KB that the joiner stored, so packing saved at least a third. The last step's figure includes
a concurrent reduction of the transport's repair symbols; its key records shrank by 131 KB.

## Where the time goes

The last build on eight reserved cores of a machine at a load average of 110; CPU steal was not recorded. Fifteen joins after the first took 0.56 to 0.72 s, against a floor of
0.35 s and a budget of 0.77 s. The first, in a new JVM, took 1.49 s. Commit 42a1f311 was not timed under these conditions.

| The last join, seconds | Ends at | Joiner's CPU so far | It waits for |
| --- | --- | --- | --- |
| First byte | 0.11 | 0.01 | One round trip |
| Last byte | 0.47 | 0.35 | The link: 0.25 s of transfer, and slow start. Meanwhile it unpacks, and verifies 1,000 join proofs. |
| Gate | 0.56 | 0.46 | Its CPU and disk: it appends 3,162 records to the log, and links them a second time |
| First write | 0.57 | 0.47 | Its fsync |

The joiner's profile is flat. What stands in the way is the 64-byte signature of each record, which its id covers, and an admission's 96 bytes of key and proof.

## Decisions

- **Uncontested removals are included in place**, instead of resolving once per batch. A batch would still cost each machine one resolution per live removal. The rule is
  narrow: no proposal, no ignored resignation, no target that was ever an admin, no unseen record. The tests compare every field of such a resolution with a full one; 632 seeded
  histories, in arrival and in shuffled order, showed no difference. A group with a proposal, such as a recovery key that was added later, still resolves anew for each removal.
- **Lists name a predecessor**, in new fields of the existing actions. A new action would have hidden removals from a host that is rolled back. A removal repeats the
  invitations of present members, because an old admin's device would otherwise revoke them again.
- **Packing is an LZ77 whose history includes computed ids.** Deflate alone cannot shorten the first mention of a hash, and its window is 32 KB. It starts at 128 KiB of
  control records, so that a host spends no CPU on it for one classroom.
- **A classroom's closures needed no change.** They were already batched: 60 single-use invitations in a minute cause at most two rotations, which a test now asserts.

## What failed

- Hosts first deferred their receipts until the next other record, on the argument that no new key can exist before it. `ResignationTest` refuted that: a writer
  rotates concurrently with the remover's resignation, and grants the key to the member who briefly returns. The wait is now at most 500 ms. A modified admin has always been able
  to reach that state by sending both records together; a restored copy that resigns now has 500 ms more in which to do so by accident.
- Omitting the other hosts' receipts, and relying on attestations, has the same fault without a bound.

## What remains

A removal that is followed by a write still seals a key to every member, 80 packed bytes each, and each later joiner downloads those shares. From a group of two, 1,000 such members [cost 1.4 MB](snapshot-goals.md#members-that-leave-one-at-a-time). By calculation, 1,000 members who
left one at a time from a group of 30 cost 3.5 MB. Shares would have to lie outside of the signed payload, which needs an entry kind that commit 42a1f311 treats as a commit.
The manifest's frontier, 72 bytes per former writer, is not packed.
