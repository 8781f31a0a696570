# Migrations

## Problem

RENAME and DROP COLUMN were refused, so only one of seven real migration histories ran to its end. The remaining way,
copy and drop, needed an admin, sent every row twice, and left an offline member's writes in the dropped table.

## Options

Only the bold options were built; the others fail by reasoning.

| What a migration does to rows | Assessment |
| --- | --- |
| Copies them to a new history | Each migrating device gives every row a new version, which beats all offline edits. |
| Moves them, and forwards late writes | Every late commit and snapshot needs a translation, along a chain of migrations. |
| **Nothing: table ids and column ids stay, and only the catalog changes** | The merge is unchanged. A dropped column's values stay, which old app versions need anyway. No value is lost, so no admin is needed, and nothing can be void. |

| Order of schema changes | Assessment |
| --- | --- |
| By version | A device that runs migrations 1 to 3 late undoes another's 4 and 5, and its CREATE INDEX names a renamed column. |
| By an app's version number | SQL statements have none. |
| **By the count of migrations that the author had seen, then by version** | Equal sequences get equal counts. A concurrent index sorts before the rename, and is renamed with the rest. Devices with different sequences converge, but a rebuild can then undo the other's rename. |

| Renaming inside views and triggers | Assessment |
| --- | --- |
| SQLite rewrites them on the author's device | Exact, but misses concurrent definitions, and cannot restore an old app version's names. |
| Replace every equal token | Wrong for `title` in two tables, or a column named `end`. |
| **Resolve names by scope in the catalog** | A heuristic over tokens. The author's device refuses a result that does not compile, except in a trigger. A merge omits a table's CHECKs if they no longer compile. |

| Recognizing a rebuild | Assessment |
| --- | --- |
| Compare the rows at DROP TABLE | Two devices with different rows would decide differently. |
| **Parse the INSERT ... SELECT** | Depends on the text alone. It needs one transaction, because the copy must never be sent. |

A value that the copy computes gets the lowest version above the value that it replaces. With the wall time, a late
migration's `coalesce(points, 0)` would beat every earlier offline edit.

An old app version's names are resolved at each change, without stored state. Binding them once would keep a reused name
on its old column, but two devices with the same app would then disagree after DROP COLUMN and ADD COLUMN.

## Real histories

Each migration ran in one transaction, in the tables module. Before each, an offline device inserted and updated a generated row in each
table whose constraints accepted one. A third device stayed offline from the first version, and a fourth ran the whole history by itself. Room's automatic
migrations, and five whose SQL could not be extracted, were generated from the exported schemas; statements with bound parameters were left out.
Memos' `PRAGMA foreign_keys` lines were skipped, as the JDBC driver does.

| App | Migrations | Offline writes | Result |
| --- | --- | --- | --- |
| Atuin client; server | 12; 8 | 28; 60 | Runs |
| DAVx5 | 14 | 184 | Runs |
| Feeder | 34 | 367 | Runs |
| Ivy Wallet | 24 | 420 | Runs |
| Memos | 68 | 1,553 | Runs |
| NewPipe | 7 | 117 | Runs |
| ntfy | 16 | 120 | Runs |
| Quillpad | 3 | 30 | Runs |
| Roundcube | 29 | 704 | Runs |
| Tusky | 52 | 642 | Fails: it deletes parents before children, with foreign keys off. Runs with those two statements exchanged. |
| Anki | 4 | 74 | Fails: a custom collation, also on a key. Runs with NOCASE, and BINARY on that key. |
| Shiori | 4 | 31 | Fails: it stores rows in an FTS5 table. Runs with an ordinary table. |

The two devices had equal rows after every migration, as had the third at the end, and the fourth did not change the final schema.
Each table was also compared with SQLite's result for the offline writes followed by the migration. It differed where
a DELETE, a backfill or a backup copy had not seen an offline write, and in two tables (ntfy, Anki) whose primary key changed, where the
offline row stayed in the dropped table.

The first runs failed for reasons that the property tests could not find:

| App | Fault | Rule |
| --- | --- | --- |
| NewPipe | A rebuild removed a NOT NULL column's default, so an offline row showed NULL. | The default stays. |
| NewPipe | That row then failed the next rebuild, as any merged duplicate or orphan would. | Merged violations exempt a copy. |
| Roundcube | It copies a table back and keeps the intermediate one, which silently got the offline writes. | The history follows the name. |
| Roundcube | A dropped table with an offline row blocked its name. | It yields the name. |
| Tusky | It drops a parent before its child. | The check runs at the commit. |
| Memos, Anki | `sqlite_sequence`, ANALYZE | They have no effect. |

## Cost for other groups

Their payloads and snapshots keep their bytes. Installing a snapshot of 10,000 rows took 37.2, 38.1 and 37.9 ms of thread CPU time before
migrations and counters, and 37.5, 37.3 and 35.7 ms after: the best of 80 rounds in alternating JVMs, on a loaded machine.
