# Attempts at the open losses and wrong answers

This lists each "Lost data", "Security" and "Wrong answer" row of [the known issues](../docs/known-issues.md), with the attempts that did not remove it. A name in code font is a patch in
[prototypes/open-bugs](../prototypes/open-bugs). Most are against commit c7a95e9b; `caught_up_reads_two_hosts`, `inlined_view_keeps_limit` and `numbers_become_decimal_text` are against 2392375d or one shortly after it, and
`merge_twin_tables` and `other_edit_explains_result` against bb72c9bf.
Each ran once, with the test classes of its area. "Fixes" means that the row's marked test passed. An attempt that changes only one condition is marked as an experiment.

## Lost data and security

| Row | Attempt | Result |
| --- | --- | --- |
| An UPDATE of a removed member's row | Name the insert's author, and [repeat the row](late-entries.md#a-refused-definition) | Both are built. Commits of earlier releases cannot change, and the repetition needs level 2 and has a size limit. |
| A late attestation | Hosts write empty attestations | [Built](bugs/replicated-before-attestation.md). A host of 42a1f311 writes none, so the timeout remains for it. |
| Memory clones | End the session at a step of the wall clock | [Built](bugs/memory-clones-share-counter-total.md). Until its clock is stepped, nothing in a copy shows that it is one. A snapshot merge cannot use the commits that it lacks to add the displaced increments: after a fork, `SnapshotCoverage` also counts those before the fork (found by reading). |
| Equal assigned keys | [A slot per device](assigned-keys.md#a-slot-per-device) | Built. Two devices that do not know each other's admission cannot agree on a slot. The earlier `key_slot_per_device` gave them the same one. |
| An attachment of a row that the admin lacks at a fleet move | [Track all rows at the catch-up](bugs/attachment-lost-in-a-fleet-move.md) | Built. It misses a row that arrives later. Waiting for the former hosts was not built: a move away from a dead fleet would never end. |
| A removed copy keeps the original's key | `removal_of_copy_removes_old_key` | The copy derives no new key. But the original is removed too, and three other tests fail. So does the marked one, in which the only admin removes her own copy. A removal [through the account](../docs/accounts.md#removing-a-device) is not affected. |

Giving the losing row a new key was not built: two devices also insert one key on purpose, when they copy it from another table, and would get a duplicate.

The security row needs the client to add a key while it runs; `DeviceNetworks` fixes its keys at the open. The original would then link a new key before its own removal of a copy. After another
admin's removal it would link one too, and await confirmation. The patch is the other half of that design. A variant that ejects nobody (not built):
an original that sees a link from its own key to a key that it lacks switches keys at once, and removes the shared one. Removing the copy is then effective.

## Hand-written migrations

An ordinary transaction does not say that it is a migration. As [named migrations](named-migrations.md), these races are all correct (`NamedMigrationRaceTest`), except for the concurrent rename.

| Row | Attempt | Result |
| --- | --- | --- |
| A conversion by UPDATE | `update_lists_conflicts`: an UPDATE after a schema change publishes a conversion | Fixes it by a conflict, and converts nothing. 22 other tests fail. It would also list every offline edit of a column in which one row was corrected. |
| An UPDATE after a skipped version | `undeclared_update_uses_group_names` | Fixes it, and gives an old version's UPDATE after a restart the wrong column. The two statements are equal, so no rule can serve both. |
| A rebuild across releases | Column aliases, and [merging the two tables](#merging-the-tables-of-two-releases) | Aliases are built for rebuilds that differ in a column. The merge fixes the marked test, but not a write that precedes the other device's run. The experiment `permuted_key_starts_a_table` ends the documented continuation of such a rebuild. |
| Rebuilds that count as a DROP | `inlined_view_keeps_limit`: the inlined view keeps a reference that the guard counts | Fixes the view, and the first execution has the right limit. But the retry for large values checks the patterns of real views only, so a peer's view would run without a limit. The CTE needs more inference. |
| A rebuild undoes a rename | `rebuild_keeps_rename` | Fixes both forms, but also overrides a rebuild that renames the column itself. Every member must replay alike, so it needs a marker at level 2, and it cannot pair migrations of different revisions. The manual of 42a1f311 also promises the present rule. |
| Two converted edits are listed | [`other_edit_explains_result`](#telling-a-converted-edit-from-a-reverted-one) | Fixes it, and hides the conflict of two edits that are really lost. |
| One converted edit is listed after a snapshot | [The conversion names its transaction's start](#telling-a-converted-edit-from-a-reverted-one) | Fixed, unless 42a1f311 ran the other migration. |

### Merging the tables of two releases

`merge_twin_tables` finds a table with a suffix whose twin has its name, its columns and a permutation of its key. After each commit, it merges the first one's row states into the twin, under the permuted keys.
It takes an insert of a key that the twin knows for the rebuild's copy. The patch's test makes an INSERT, UPDATE, DELETE or REPLACE on either device, before or after the other's run.

13 of those 16 cases pass, as do the marked test and the other tests of rebuilds. An UPDATE, DELETE or REPLACE by the device that continued the table is lost if the other device copies the row later,
because that copy is a newer insert, and nothing in a row state tells it from an app's. Members of 42a1f311 would not apply the merge either, so members would differ, and it covers no split table. It is not used.
The first version looked only at visible tables, and so missed every update: the continued table counts as dropped.

### Telling a converted edit from a reverted one

A device lists its edit of a dropped column if the other device's run did not read that edit, and wrote a result. That check took any earlier edit by the other device for a result, once a snapshot
brought both together. A conversion now names the point before its transaction's versions, which tells them apart exactly.

With edits of two columns, `other_edit_explains_result` lists nothing if each device's result survives beside its own edit. That fixes the marked test. But `updatesThatRevertEditsOfTwoColumnsListBoth` then fails,
as the only one of 62: there each result derives from the other column, both edits are lost, and the cells are the same. Only the UPDATE's expressions tell the two apart, and a false conflict is the smaller harm.

### Can the inference go?

No part could. Each was disabled in turn, and 482 tests of migrations ran. Each part implements a statement of [the manual](../docs/sql-reference.md#migrations) of 42a1f311, on which programs rely.

| Part | Failing test methods | Documented behavior |
| --- | --- | --- |
| `no_omitted_keys` | 26 | A copy that omits the assigned key keeps it. |
| `no_conversions` | 22 | A write that missed a conversion is listed. |
| `no_group_names` | 9 | A migration after a skipped version uses the group's names. |
| `no_converted_columns` | 7 | A column in a CAST, `coalesce` or `ifnull` continues. |
| `no_nested_sources` | 6 | A copy can read through subqueries, CTEs and views. |
| `no_absent_values` | 3 | A new default changes no row. |
| `no_input_order` | 3 | A computed value is ordered like the last edit of its input. |
| `no_later_update` | 2 | A later UPDATE by key continues a column. |
| `no_joined_sources` | 1 | A copy of several tables continues the one whose name it gets. |

Without any of them, a rebuild that works today would silently become a DROP or lose its conflicts. So they can go only with a release that refuses those forms outside a named migration.
Flyway and Liquibase users would then need [the recipe](../docs/migrations.md#flyway-and-liquibase).

## Other wrong answers

| Row | Attempt | Result |
| --- | --- | --- |
| `caught_up` from a host that was just cut off | [A wait asks a second host](status-claims.md#a-wait-needs-two-hosts); `caught_up_reads_two_hosts` always does | The first is built, and fixes every wait. The patch also fixes the flag of a join. But each device then holds two host connections, and a commit to five devices causes 3,038 bytes instead of 1,519. |
| A damaged row of an open group | `verify_read_tables`: an INSERT ... SELECT verifies its sources | Fixes that statement. Copying one of 100,000 rows then takes 227 ms, against 1.3 ms for an unverified read of it, and queries and indexes stay unverified. Page checksums need a VFS, which the driver lacks. |
| A repair without a manifest | [Manifests, and the versions in a lost row's metadata](bugs/salvage-delivers-partial-transaction.md) | Both are built. A destroyed tombstone or metadata record leaves no trace, and nothing in a file says that an earlier release wrote its unsent commits. The experiment `withhold_without_manifests` fixes every case, but drops each intact single-row write after any damaged table. |
| A missed promotion | Skip commits until the peer's log is read | Built. After a second demotion, the reader has no proof of its commit. |
| Hibernate's `LocalDateTime` | Text in new groups | [Built](bugs/hibernate-default-time-values.md). An earlier group's integers do not name their writer's zone. |
| A device lacks an earlier named migration | Treat a write as earlier if it sets a replaced column, or is an insert without an added one | Built. An update of another column, and a row that feeds another table, give no such evidence. A stage would have to name the set of known migrations, not count them. |
| An uncorrelated subquery in an upsert | `CachedSubqueries` saves the row of the first evaluation | Built for scalar and row values and EXISTS, also in triggers. An IN list would have to be held in the heap, and a saved value loses its JSON subtype. |
| A decimal beside JSON text | `numbers_become_decimal_text`: the decimal stays text, and each equal number becomes that text | Fixes it, and no other test fails. But the far more common `SELECT amount FROM t UNION SELECT ?` would then return text for a number. |
| A decimal in a sorted compound query | An outer query sorts | Built for named results of the outermost query. |
| A decimal of 16 digits in a text write | Each equal REAL becomes the decimal's text | Built for result expressions. A star or VALUES has none to rewrite. |
| An account is `synced` while a group has its removed device as another member | The refused order stays pending | Fixed. Deriving that state from the directory was rejected, because a removed device may join such a group again. |
