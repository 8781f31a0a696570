# Named migrations

## Problem

Each device runs a data migration at its first start after an app update, before it has synced. With two devices a counter became 95
instead of 50, copied rows doubled, and a later edit was reverted. About 3,500 lines infer rebuilds from hand-written SQL, but no rule can
tell a migration's UPDATE from a user's.

## Options

Only the bold option was built; the others fail by reasoning. [The format](../docs/format-tables.md#named-migrations) has its details.

| Option | Assessment |
| --- | --- |
| Elect one device to migrate | An offline app cannot start, and late rows stay unconverted. |
| Wait for a sync before migrating | The same, and two devices can still start together. |
| Compute results in each merge, and never store them in a commit | No delay for late rows, and readers convert too. But every joiner would evaluate each rule for each row, the snapshot and storage formats would change, the previous release would show nothing, and a derived table is not a monotonic function of its source. |
| **Store results as ordinary commits whose keys and versions derive from their inputs** | Runs coincide. A join costs nothing extra, and the previous release shows the results. A late row waits for a writer. |

- **A version's salt carries the migration and step**, so "was this value written before the migration?" needs no causal history.
- **A result is one millisecond newer than its latest input.** It therefore beats the result of an older input, and loses to any edit of the result.
- **A mark in the source row names the inputs that were converted.** A row without a matching mark enters a durable backlog in the merge that brings it.
- **Each writer waits a random time of up to 2 s**, so that usually one commits the results. A local transaction drains the backlog first.
- **A DELETE is not repeated for late rows**, because that would delete what a user added later. One that ran on outdated values is reverted.
- **Only a conversion in place needs feature level 2.** A new group's sole founder raises it on demand; the simulator showed that a first start otherwise failed until a host had answered.
- **A reader's refused migrations stay in memory**, and run before its first write after a promotion.

## Checks

| Check | Result |
| --- | --- |
| `NamedMigrationPropertyTest`: random migrations, writes and sync orders, against one run on SQLite | 500 new seeds pass, and 500 with [other statements](#one-name-with-different-statements) on each device. The 700 before them found the faults of the sections below. |
| The simulator's `NAMED_MIGRATIONS` | 241 seeds pass; in 92 a second device ran the migration before it had the first run |
| `NamedMigrationRaceTest`: the known races of hand-written migrations | See [the open wrong answers](open-wrong-answers.md) |
| A node of commit 42a1f311 writes before and after another member's migration, a second one joins, and the first is upgraded and calls it | All show the result of one run, and no conflict |
| The script that showed the problem, on separate processes with three hosts | Passes in a copy that calls `POST migrations`. The original, with hand-written SQL, still fails. |

One wrong guess: deleting a derived row whenever its source is deleted. The property test found a stale run whose rows arrived after a newer app
had deleted the source and kept the derived rows. The tombstone now has the hashes of the keys that stay.

## DELETE

The first design wrote ordinary tombstones, and each device restored a row from what it had held before the merge. Directed tests found two losses, which were
patched. `NamedDeletePropertyTest` then failed 5 of 10 seeds: a tombstone removes the updates and increments below it, so a restore depended on the order of arrival,
and it also revived a row that an app had deleted concurrently.

| Option | Assessment |
| --- | --- |
| Each device keeps its own copy of a deleted row | Not built. Updates must be written again under new versions, which loses their order. |
| A tombstone of the deleting device, 1 ms after the insert | Not built. It still removes the edits of a device with a slow clock, and runs do not coincide. |
| **A tombstone of a reserved author at the insert's timestamp, with the inserted values in a cell** | The state holds the whole row, so any writer restores it at any time. 200 seeds of 4 histories pass. It needs level 2, and a purge after 30 days. |

Adding conversions to the test found one more loss: a counter's conversion took the restoring insert for a newer app's, and dropped the inserted value.
An independent test found another: a late edit of a deleted row was not converted, so a condition on a result, and a copy in an archive table, had the outdated value.

A DELETE of 50,000 rows with 50,000 children took 4.8 s, its merge 1.7 s, and a joiner's backlog 59 ms (one run in the tables module, at a load of 40). With one backlog
entry per row, that backlog took 3.3 s. The same run first took 108 s, because any DELETE ignored the index of a foreign key column without a type.

## Resets of a converted counter

A reset cancels the totals that it saw, in slots that concurrent resets share. A conversion's result is one total that all runs share and recompute, so two resets cancelled different values of it:
the counter became -10 or 20 instead of 0.

| Option | Assessment |
| --- | --- |
| One result total per session of the source | Not built. It is exact only for a linear conversion. |
| A reset also resets the source counter | Not built. It needs no new slots, but any other rule that reads the source, such as `level = points / 10`, would be recomputed from 0. |
| **A reset lists what it saw of the sources, under ids that no column has** | The result then converts only the increments that no reset saw, through a chain of conversions too. The previous release ignores those ids. Each source session costs one more total. |

`NamedMigrationVersionTest.incrementCountsUnlessAResetSawIt` checks three app versions against a model; 40 seeds pass. After a reset, an older version's edit of an input that is no counter no longer adds to the result.

## One name with different statements

A rule's id was the migration's name and the statement's index, so an app version that had moved or added a statement converted twice. Now the id says what the rule writes, one run is effective for each
column or pair of tables, and the hash in a result's salt includes the statement. The other run's results thus look like those of outdated inputs, which the backlog already corrects.
Preferring the run with more statements matters: otherwise the other run's second conversion of a column would follow the first run's only one.

A variant of the property test, in which each device pads its migrations differently, then found a second cause in 1 of 250 seeds. A conversion in place is a rebuild, which lists all columns. A concurrent
rebuild for another column thus brought the former one back, or made both ids aliases, so that the rule read its own result. `ConvertedColumns` now maps such an id to its replacement.

An id from the statement's text was rejected, because a corrected statement would derive new keys, and so duplicate each row that an app has edited.

## Several results of one statement

Adding a rebuild of two columns to the property test failed 2 of 150 seeds: an older version's increment of one column recomputed the other, over a newer version's edit. All inputs of a statement had counted for each of its results.
Now a result's inputs are the columns that its own assignment and the statement's other clauses name. 300 seeds pass.

The results still shared one version, which follows the latest input of any of them. A device that converted a late increment thus rewrote `minutes` too, and replaced an edit of it that
it had not received (seed 233). Each result now follows its own inputs. A stale run can then win one result's tie and lose the mark's, so a merge of two marks also compares the values.
The values of a derived row had the same fault, and so had its seed, which a later statement takes for an input. Giving computed values the lowest version was rejected: a stale run could then win
for good once a newer version has edited the source.

## A result that is written again

A result gets a new version when another run's statement replaces it, or when a late edit gives it the same value. The next conversion took that for a late input, and ran again with an input that a newer version had edited since: 60 instead of 61.

| Option | Assessment |
| --- | --- |
| Keep each input's value from before its edit | Not built. It is exact, but an overwritten value would outlive every purge. |
| Flag a repetition in the version's salt | Not built. The flag must pass through each later rule, and it would hide a late input that a device without that rule had converted. |
| **The mark has a hash of each input that is a result** | It costs 8 bytes per such input, in rules with several inputs. A result whose value does change counts like an older version's write. |

## A derived row that a stale run deletes

A late edit can make a source row derive nothing, and its conversion deletes the derived row. If the older version had meanwhile edited it back, that row was derived again, unless a newer version had edited the source too (seed 580).
The newer run's cells survive under the tombstone, so a seed now restores them. Keeping all values under it was rejected, because they would outlive a purge.
The same search found that another run's tombstone blocked a row if its stage was higher (seed 339), and that an edit had no margin over a result at the highest timestamp (seed 471).

## Runs at different revisions

A conversion in place is a rebuild. If one device had run another migration first, its run had higher revisions, and its rebuild undid the other run's next statement, a column rename. The column that
the migration then added got a suffix (seed 169). A repeated conversion is now skipped at any revision.

## OR IGNORE

A CHECK is a function of one result, so the rule keeps it. A UNIQUE value of another row is not. Refusing would have excluded the common `INSERT OR IGNORE` of default rows into a table that has rows.
So the device looks the value up before each insert, and two devices with different rows can get a `DUPLICATE`, as with any concurrent inserts. That took 10.0 s for 100,000 source rows, against 7.9 s without OR IGNORE
(one run in the tables module, at a load of 30). For DISTINCT, a probe query asks SQLite for each result's collation.

## Cost

One run of each through the Java API, on four reserved cores of a loaded machine, after a warm-up. "Plain" is the same SQL in ordinary transactions.

| Statement | 1,000 rows | 10,000 rows | 100,000 rows | Plain, 100,000 rows |
| --- | --- | --- | --- | --- |
| UPDATE of a new column | 54 ms | 385 ms | 2.8 s | 1.3 s |
| INSERT ... SELECT | 100 ms | 429 ms | 4.4 s | 0.5 s |
| Conversion in place | 67 ms | 294 ms | 3.7 s | 1.0 s |

A call that the group already has takes 0.6 to 2.6 ms. In a profile of the three runs at 100,000 rows, a migration spent 42% merging its results
into the tables, 23% reading the source rows, and 12% evaluating the statement. The evaluation, which runs once per row, had been expected to dominate.

## What remains

- No inference was deleted: [each part implements documented behavior](open-wrong-answers.md#can-the-inference-go).
- A reader shows a late row unconverted until a writer has converted it.
- An older app version does not see a newer one's writes to a converted column.
- An edit that arrives after the purge restores no row, and is only listed.
- The check against the previous release is manual.
