# UNIQUE and shared CHECK constraints

## Problem

Of 19 databases of real apps, 11 had UNIQUE, which two offline devices can both satisfy.

## Options

Only the last was built; the others fail by reasoning.

| Option | Result |
| --- | --- |
| Delete or hide the later row | Loses an acknowledged write from view, and orphans its children. |
| A real unique index that excludes known duplicates | Every merge would have to search for duplicates, and change the schema. |
| **A plain index, and temporary triggers for local writes** | A merge is unchanged. Duplicates are a query, as orphans are. |

SQLite then knows no constraint for `ON CONFLICT (name)`. The statement is rewritten to look up the matching row's
primary key, and to conflict on that. SQLite computes all source rows first, so it [runs once per
row](bugs/upsert-overwrites-wrong-row.md).

A comparison with SQLite over random statements found one more difference: the trigger skips a row for DO NOTHING
before its CHECK runs. It stays, because no row differs and a fix would evaluate each CHECK twice.

Deleting one duplicate is the obvious repair, and would have cascaded to the children of both. So an action runs only
when the last parent with that value goes.

## A CHECK over several columns

An update writes all connected columns with one version, so one author's values win together. The merge and the formats
of rows are unchanged. The cost is a conflict between edits of different columns of the set.
