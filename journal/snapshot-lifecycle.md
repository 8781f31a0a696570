# Comparing digests, deleting old snapshots, and resuming

The first two decisions were made on paper. `SnapshotLifecycleTest` covers all three.

## Equal commits, different rows

A merge bug or a damaged SQLite file can leave two devices with the same commits and different rows. Sync compares
only entry ids, so nothing would notice.

| Option | Verdict |
| --- | --- |
| Keep a running digest per table, and send it in each session | Each write would hash the old and the new row, and a damaged row would not change the stored sum. |
| Compare with the header of a snapshot | A device that holds all the commits never downloads it. Its manifest also lists the frontier: about 20 KB per member in a classroom. |
| **The snapshot's author announces its digests** | Chosen. It has just computed them. A receiver with the same commits reads its own rows in the background, so it checks what is on disk. |

The announcement waits for 10 quiet seconds, because a comparison needs equal frontiers, and because a classroom
should not pay for it. It is encrypted: a host that saw digests could test guesses about rows. A group that never
reaches the 16 KiB of a first snapshot is not compared. The fault is reported and not repaired, because two devices
cannot tell which of them is wrong.

## A snapshot that is a log item

Every joiner's log starts with a snapshot, which it kept for good, beside any later one that it built.

| It could be deleted when | Verdict |
| --- | --- |
| Stored entries cover it | Never happens: a peer skips the entries that a machine has proved to hold, inside a snapshot or not. |
| Any newer snapshot covers it | Rejected. A host cannot read a snapshot, so one faulty writer could replace the last copy of other members' commits by garbage. A received snapshot also rarely proves its coverage, because it omits the ancestors of its tips. |
| **The device has built a newer one itself** | Chosen. That one holds whatever the tables hold. |

The new snapshot records the slots that it replaces, so no log item or running hash changes. At such an item, a
sender stages the new snapshot's control records and offers it, as it would to a joiner.

## Resuming

`rig bench join --rows 100000 --interruptions 12` resets the link, kills the joiner and cuts the link silently, four
times each, during 5 MB. The first run received 1.23 and 1.36 times the bytes of a clean join (limit 1.2).

The crashes were the cause. A restarted JVM installs more slowly than the link delivers, and a chunk was stored only
when its turn to be installed came, so up to the stream's whole credit waited in memory. Now a chunk is stored on
arrival, and the installation runs in slices behind the arrivals.

| Worse of two interrupted joins, one run each | Bytes over a clean join's |
| --- | --- |
| Before | 1.36 |
| Store first, slices of 30 ms | 1.24 on busy cores, 1.18 on idle ones |
| The same with slices of 5 ms | 1.26, so no gain |
| Slices of 30 ms, and no second request when all dials succeed together | 1.16 |

The offsets are random and differ between runs, so the last step's gain is not established. The loss is 60-90 KB per
fault, whatever the group's size: 30 faults in 1,000,000 rows gave 1.06.

Reading the code showed a second loss: a donor deleted a snapshot as soon as it had a newer one, so a joiner that
returned after that started over. A donor now keeps the snapshot of its latest interrupted join while the group stays
loaded, and serves it if that leaves fewer bytes to send.
