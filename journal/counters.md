# Counters

## Problem

An UPDATE replicates its result, so two concurrent `+5` gave 5. Commits and snapshots merge by one idempotent rule, and a
snapshot can contain commits that the receiver also holds.

## Options

Only the last was built; the others fail by reasoning.

| State | Assessment |
| --- | --- |
| Add each commit's difference | A snapshot counts it again. |
| One entry per increment | Exact, but no smaller than one row per event. |
| A running total per device | Two clones of a disk continue the same total, and one increment is lost. |
| Such a total per session, compacted by later sessions | A clone's session that the compaction has not seen is lost, or a shared one counts twice. |
| One ordinary cell per session | Needs no new merge rule, but a snapshot's header lists every column id, and is limited to 8 MiB. |
| **A running total per session, all in one reserved cell** | Exact. It grows with each session that changes the counter. The snapshot's encoding is unchanged. |

A session id has 32 bits of its author and 32 random ones, and is never stored. It also changes when the tables are rebuilt, because a replay can
lack the session's last commit. A clone of a running process's memory would share it.

## Decisions

- **Increments belong to the row's anchor, not to a position in version order.** A total cannot be split at a concurrent
  insert's version. Concurrent upserts and seeds share their anchor, so all their increments count.
- **Every change is a difference.** An ORM writes `SET n = ?`, so the syntax cannot tell an increment from a reset. Only the
  [literal 0](bugs/counter-resets-subtract-twice.md) is one.
- **The declaration affects only the writer.** Any integer shows its increments, so concurrent definitions and rebuilds
  need no rule, and stored records keep their meaning.
- **`INTEGER COUNTER` is a type name in SQLite,** so an export needs no other syntax.

Random concurrent DDL (`MigrationConvergenceTest`) found one fault, in 2 of 150 seeds: ADD COLUMN skipped the rebuild
of the local table when increments had arrived before their column.
