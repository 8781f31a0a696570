# Conflicts in a snapshot merge

**Problem.** A value that loses to a concurrent write must stay readable on its author's device. A commit names the
versions that it overwrote, but a snapshot holds only the result. The first rule reported a replaced value if its
timestamp was above all of its author's in the snapshot. It missed a value that had reached the snapshot's author and
lost there. It also missed an unsent value whose author had an earlier commit with a later timestamp, which one edit
of a row from a wrong clock causes.

There are two cases, and each needs its own knowledge. These choices were made by reasoning.

## The snapshot lacks the value

| Option | Drawback |
| --- | --- |
| The highest timestamp per author and salt in the header | Grows with each app start: 30,000 entries for one phone. |
| Salts that increase, and one watermark per author | A restored or cloned disk falls below the other branch's watermark. |
| **The log passes the commits outside the snapshot's frontier to the merge** | Decrypts those commits once more. |

The log is exact for the device's own chain. If the snapshot has an unknown tip of that chain, the disk was restored,
and all own commits count as concurrent.

## The value lost on the way

| Option | Drawback |
| --- | --- |
| Each cell keeps what it overwrote | 4 bytes for every overwrite in history, in every join. |
| **Each device records the losses of other authors, and snapshots carry them** | About 16 bytes per cell that had a conflict. |

Two devices that run different bulk updates could fill the header, so the records [travel with their rows](bugs/many-losses-list-false-conflicts.md). Which of three concurrent writes counts as
lost depends on arrival order, as it does for commits, so the list is outside the table digests.

## A cloned author

A snapshot names only its tips, so a merge presumes that another author's later tip covers the one that it holds. After
a clone that is false: the merge replaces the other branch's values and records no loss. A second snapshot then covers
both branches, and the author missed its conflict.

| Option | Drawback |
| --- | --- |
| Presume nothing | Every knowing overwrite in every snapshot merge would become a conflict. |
| Every ancestor's hash in the manifest | Grows with the history, in every join. |
| **The author distrusts the list of losses for its commits on a shorter branch** | A cloned or restored device may list a knowing overwrite, and reads its whole log in a snapshot merge. |

Only the author needs the conflict, and the snapshot that hides it also shows it the fork. `LogApplierTest` covers that
rule.

`SnapshotConflictTest` covers both cases, in both arrival orders and through an intermediate snapshot.
