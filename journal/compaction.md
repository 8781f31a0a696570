# Compaction: verified checkpoints in a log that keeps its positions

## Problem

Every machine kept every commit: about 600 bytes each for a row of 150 bytes, deleted values included. A full group could never sync again. But the whole log
was also the last fallback for wrong tables, and 19 parts of the code assumed that an entry's payload stays. [The manual](../docs/compaction.md) has the rules.

## Options

Only the chosen ones were built.

| Question | Option | Verdict |
| --- | --- | --- |
| The log | Rewrite it, starting with a snapshot | It voids every peer's cursor and the hosts' digests, and is not atomic for a large group. |
| | Erase only a prefix | One late commit of a returning device would hold back all later ones. |
| | **Keep the positions, and erase each covered item** | An erased range acts as one snapshot item, so the sync protocol needs no new case. |
| The ids | Drop them | A returning device could not prove that its commits are covered, and would upload their deleted values again. |
| | **Pack them** | Under 34 bytes each. |
| The snapshot | Each device erases below its own | A wrong device would make its error permanent, and hosts need a shared one anyway. |
| | **One proposal, which every device compares with its tables** | |
| The certificate | A control record | Those are never erased, and every joiner downloads them. |
| | A message between sessions | Each machine would need its own storage, forwarding and repair for it. |
| | **An entry in the author's commits, which hosts can read** | It inherits the signature, the order, the repair and the checks of removed authors, and the next checkpoint erases it. |
| A full group | Accept deletes beyond the quota | A host cannot tell them from inserts, nor skip the refused commits before them. |
| | **Accept a checkpoint that fits, in place of the commits** | |
| RocksDB's files | Wait for its compactions | An idle host never has one. |
| | **Rewrite all files, at most 2% of the time** | One rewrite serves all groups. A host of terabytes needs a rewrite by key range instead. |

## Evidence

About 1,100 seeds with `COMPACTION` lost and revived nothing. Three of them failed otherwise: a loop of reviews on a host without a peer's clock,
[a late heal](bugs/corrupt-shared-object-blocks-download.md), and [two commits that survived a purge](bugs/unlinked-commits-survive-purge.md). The goal is 50,000.
The fault test with `--retention-s 2` (12 devices, 4 rounds, 1,667 acknowledged writes) had no violation, and all 5 groups had erased commits.

| Planted fault | Failing seeds of 22 with `COMPACTION`, all by `ERASURE_LOSES_NOTHING` |
| --- | --- |
| `erasure-before-certificate` | 22 |
| `erasure-before-majority` | 7 |
| `unverified-checkpoint` | 3 |

## Wrong guesses

- A repair from the signed commits needs no change. It found none after an erasure, so a device that had joined from a wrong snapshot stayed wrong, and would have objected to every checkpoint.
  It now gets a snapshot that a writer has replayed from its checkpoint.
- A purge may end the retention of dropped tables. [Only the most senior admin's may](bugs/void-drop-purged.md).
- A feature's bit index is free. Index 46 made each announcement 2 bytes longer, which failed two marginal tests of a slow link; over 20 seeds, their heal took a median of 28 s against 24 s.

## Open

- **Keys of deleted rows**, and an update that is later than its row's concurrent deletion, stay in the tombstone. Snapshot format 5 reserves a kind of base for a hashed key.
  Hashing changes a row's position and digest, so all devices must do it at the same checkpoint, and a merge must look a key up in both forms.
- A refilled host gets no packed ids, and copies a compacted group by a session instead of in bulk.
- A device's rewrite of its file blocks its writes, and so does the inference of old commits' order after a snapshot merge.
