# Local tables

## Problem

Apps keep drafts, caches and settings in the database that they share, and join them with shared rows. Every table replicated.

## Options

Only the last was built; the others were judged by reasoning.

| Option | Result |
| --- | --- |
| A second, attached file | In WAL mode a transaction over two files is not atomic, and needs two fsyncs. |
| A name prefix, such as `local_` | Existing tables with that prefix would stop replicating. |
| Ordinary row states that the encoders skip | Commits, snapshots, digests and the replay would each need a filter, and a missed one leaks rows. |
| **A catalog table without row states** | Constraints, assigned keys, triggers, events and JDBC metadata work unchanged. Nothing that replicates can find a row, because it has no state. |

Such a table's id has 32 bytes, and the formats allow only 16, so no peer can write to it. The id is the hash of the definition:
a migration is then a drop and a creation, around which the editor copies the rows twice. That is slow for a large table, but needs no
second migrator.

The rows have no checksums. A rebuild reads each table from both ends up to a damaged page, and keeps the damaged file if it met one.

Any writer can add a trigger that runs in other members' writes, so the guard refuses a replicated view or trigger that names a local
object. For the same reason a local table wins a name collision: otherwise the app's next private write would replicate.
