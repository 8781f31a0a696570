# Generated columns

## Problem

SQLite computes every generated column, also a virtual one, in each INSERT and UPDATE. A merge must never fail, but
`body ->> 'tag'` fails for a row that an older app version, which lacks the column, has written.

## Options

Only the last was built; the others were judged by reasoning.

| Option | Result |
| --- | --- |
| Replicate the computed value | It is wrong after concurrent changes of two inputs, and after each write by an older version. |
| Allow only expressions that cannot fail | That excludes JSON extraction and `\|\|`, the two usual uses. |
| A view over a renamed table | Writes, indexes and triggers would all need rewriting. |
| **A virtual column that is NULL outside the app's statements** | A merge evaluates nothing that can fail, and row states, snapshots and digests do not know the column. |

An index must see the same value in a merge as in a query. So a column whose expression cannot fail is stored without that
condition, and only such a column can be indexed. STORED is treated as VIRTUAL, which costs time at each read.

## What else it needed

- SQLite inlines a virtual column, so 40 columns that each name the previous one twice would expand 2^40 times. The expansion
  is limited to 400 tokens, which also ends a cycle, and the [guard](sql-guard.md) estimates a table's generated columns as a view.
- A schema change repeats the inputs of its generated columns, and a column's earliest definition wins. So concurrent changes
  cannot form a cycle.
- A CHECK on a generated column makes its inputs replicate together.
