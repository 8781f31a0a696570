# Could the frontier replace tombstones?

**Problem.** A tombstone stays for good, and lies inside the gate. With 10,000 live and 7,000 deleted rows, tombstones are
149 KB of a 659 KB join, or 21 bytes each, of which a random UUID needs 15.25. In an old shopping list they are most of it.

**Idea.** A delete removes only the inserts that its author saw. Each live row names its insert by an origin and a counter,
and a snapshot has the highest counter of each origin. A row that a snapshot covers but lacks has been deleted.

**Decision.** Tombstones stay. The idea is exact only for keys that are inserted once, and only if no counter is ever used twice.

## The model

`prototypes/.../tombstones/TombstoneModel` runs each history on the production `RowState` and on `ObservedRemoveRow`, and stops at
the first device that shows different rows. A history has 30 steps on one row and three devices: writes, inserts of other rows,
restarts, backups, restores and snapshot merges. Restores are far more frequent than in life, so the counts show which faults are
possible, and not how likely they are.

```sh
mvn -Pprototypes -DskipTests package
java -cp 'prototypes/target/classes:prototypes/target/dependency/*' app.dunhollow.db.prototypes.tombstones.TombstoneModel
```

Histories of 100,000 in which the row is missing / is present although today's rule deletes it / has another value:

| Key | Fault | Counter per device | Counter per process |
| --- | --- | --- | --- |
| Inserted once | None | 0 / 0 / 0 | 0 / 0 / 0 |
| Inserted once | Unnoticed disk restore | **708** / 0 / 0 | 0 / 0 / 0 |
| Inserted once | Memory restore, as of a VM | **705** / 0 / 0 | **581** / 0 / 0 |
| Inserted again, as by an undo or with a natural key | None | 0 / 36,066 / 16,565 | The same |
| Seeded at each start | None | 0 / 63,892 / 32,832 | The same |

## What it shows

- **My first guess was wrong.** I expected "a delete wins over a concurrent update" to break. It holds, because an update belongs to
  the insert that its author saw.
- **The log's frontier cannot do the job.** It is a counter per device. A restored phone uses a number again, so a snapshot that
  covers the number on one branch deletes the acknowledged row of the other. Entry hashes tell the branches apart, but a snapshot
  has only the tips, which do not prove whether an earlier entry is their ancestor.
- **A counter per process** survives restored disks, but not a restored or cloned memory image. Today that fault can cost counter
  increments; here it would delete whole rows, with no conflict to show for it.
- **Other keys change their meaning.** A delete would no longer beat a concurrent insert of its key, and a seed could not tell a
  deleted default row from a missing one. Both are documented behaviour, so only the rows whose key DunDB generated itself could
  drop their tombstones, and only until an undo inserts that key again. That insert must exceed the delete's version on the
  devices that still have it, and its author would no longer know that version.

## What it could gain

These figures are calculated. A counter per process stays for good too: about 6 bytes for each start of the app that inserted a
row. Each live row needs about 1 more byte.

| Rows inserted per start | Bytes for 17,000 inserts, of which 7,000 are deleted | Saved, of 659 KB |
| --- | --- | --- |
| 1 | 112 KB | 6% |
| 3 | 44 KB | 16% |
| 10 | 20 KB | 20% |

A shopping list with 100 live and 30,000 deleted rows, at 3 rows per start, would fall from 630 KB to 60 KB.

An update of an absent row would also become ambiguous: its row was deleted, or its insert still waits for a key or was refused.
The counters would have to record such gaps.

## If it is tried again

The safe form is narrower: once a verified checkpoint is older than the retention period, drop the tombstones of generated keys below
it. The checkpoint's index of entry ids then proves by hash whether a returning device's insert is covered, which no counter can.
That needs each row to name its commit, and a returning device to keep the ids of its unreplicated commits.
