# SQL of one member that crashes or freezes another's device

## Problem

Statements do not replicate, but definitions do, and SQLite runs in the app's process. `padl('a', 4294967400)`, a function
that the driver adds, ends in SIGSEGV, and a CHECK or a view carries it to every member. A search for siblings found
that no function is needed. With SQLite 3.51.3 and a 1 MiB stack:

| Definition | Effect | When |
| --- | --- | --- |
| 2,400 chained common tables, or 4,900 nested subqueries (59 KB); 500 and 1,000 are harmless | SIGSEGV | A query of the view |
| 16,000 nested joins or row values in a default | SIGSEGV | **On receipt** |
| 800 nested `iif` calls or 650 UNIONs in two common tables, within SQLite's own limits | SIGSEGV | Their compilation, which for a CHECK is also part of a merge |
| 21 levels of `SELECT x + x AS x` (678 bytes) | 4.5 s and 800 MB, doubling per level | A query of the view |
| 17 levels of a self-join (714 bytes) | 0.6 s and 180 MB, until SQLite's limit of 65,535 references to a table | A query of the view |
| `instr`, `replace`, `trim` or LIKE on two values of megabytes | About 10^12 steps in one instruction (computed) | A query or write; in an index, a merge |

## Options

| Option | Result |
| --- | --- |
| SQLite's authorizer | The driver does not expose it. |
| The progress handler | It was never called during these compilations, and cannot interrupt a function. |
| `hard_heap_limit` | It needs memory statistics, which the driver's build turns off, and it is global to the process. |
| Read the functions from EXPLAIN | Exact, but EXPLAIN compiles, and so crashes on the other cases. |
| Skip a commit with such a definition as invalid | Stored commits would change their meaning, and lose their rows. |
| Refuse computed patterns in views | `a LIKE '%' \|\| b \|\| '%'` is a common join. |
| **Estimate from the tokens, before SQLite sees them** | Chosen. |

## Decision

`SqlGuard` walks a statement, the views and common tables that it names, and the CHECKs and defaults of the tables that
it can write. It checks each call against the allowlist, and estimates the size and depth after SQLite's substitutions.
A first version that counted an alias as a use of its column refused 20 levels of `x + 1 AS x`; the test now has 98.
A first depth limit of 2,000 still crashed: a level takes from 700 bytes of stack (`abs`) to 1,600 (UNION).

The estimate also gives the value size at which one evaluation of the schema's expressions takes about 30 s, and that
becomes SQLite's length limit. So a costly view keeps working on short values. An app's own text does not lower it.

That limit also covers whole rows and former values, so a CHECK made a row that had merged past it uneditable. Counting
only the CHECKs of assigned columns would not allow an overwrite, or an UPDATE that names every column. So a write that
exceeds the limit runs again without constraints, inside a savepoint. `DeferredChecks` then evaluates each constraint of
a changed column in its own query, under its own limit.

That second run also covers triggers and defaults. A search costs the product of two sizes, so each computed pattern of a
trigger passes through a function that limits its size, and the other values can be large. A default counts only if the
statement can evaluate it. Two options were not built. A lower limit only while the trigger runs still fails a trigger that
searches the large value. Replacing SQLite's functions by checked ones cannot be undone on a connection.

A view that a trigger reads, an evaluated default and a generated column still lowered the limit. The last two now always
pass their patterns through that function. A view does so only during the second run, for which it is replaced inside the
savepoint: a permanent call would slow each join on `a LIKE '%' || b || '%'`, and rename a column without an alias.

The catalog keeps an unsafe view or index, so devices converge, but SQLite never gets it. A merge evaluates no CHECK and
only literal defaults. A column that is nested too deeply makes its commit invalid, because a table cannot be left out.

## What remains

The estimate models SQLite's planner and is not a proof; only a separate process would be. 
