# Full-text search

## Problem

There was no search, and LIKE does not match `äpfel` with `Äpfel`.

## Options

Only the last was built; the others were judged by reasoning.

| Option | Result |
| --- | --- |
| Replicate the FTS5 shadow tables | Their rows are segments, which cannot merge. |
| Let the app's triggers fill the index | They do not run in a merge. |
| External content, with triggers that pass the old values | An app's trigger can update a row before it is indexed, and a wrong old value corrupts the index. |
| Index in the background | It would not delay a join, but a search could miss committed rows, or would have to wait for the writer. |
| **An index with its own copy, and triggers that copy the present row** | Any order gives the same index. The text is stored twice. |

The index is derived like a plain one, so it is outside snapshots and digests, and a rebuild creates it again. Schemas without
one run no additional statement.

## When the index is built

At first a merge created the index with its definition, so a joiner indexed every row before its first write.

| Option | Result |
| --- | --- |
| Fill it in small steps after the join | Each step competes with the first write. Every search needs a check, in its own read transaction, that the index is complete. |
| A temporary index on the read connection | It needs no lock, but each connection builds its own, and views cannot see it. |
| **Create it when a statement first fails for lack of it** | An index that exists is complete, so no result can be partial, and other statements pay nothing. The first search waits for the write lock and the build. |

Only the last was built. The device that defines an index still builds it at once. A joiner's first search over 20,000 short
rows took 162 to 388 ms in four runs, on 8 shared cores at a load of about 30.
