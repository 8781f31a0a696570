# Attempts at the open losses and wrong answers

These are the attempts at rows of [the known issues](../docs/known-issues.md) that did not remove the row. A name in code font is a patch in
[prototypes/open-bugs](../prototypes/open-bugs), against commit c7a95e9b or one shortly after it. Each ran once, with the test classes of its area. "Fixes" means that the row's marked test passed.

## Lost data and security

| Row | Attempt | Result |
| --- | --- | --- |
| An UPDATE of a removed member's row | Name the insert's author, and [repeat the row](late-entries.md#a-refused-definition) | Both are built. Commits of earlier releases cannot change, and the repetition needs level 2 and has a size limit. |
| Memory clones | End the session at a step of the wall clock | [Built](bugs/memory-clones-share-counter-total.md). Until its clock is stepped, nothing in a copy shows that it is one. |
| Equal assigned keys | `key_slot_per_device`: 10 bits of the offset are the device's index | Fixes it. But clones, and devices that were admitted concurrently, share a slot and have 21 random bits: 1 in 100,000 at 10 keys a second, against 1 in 200 million (computed). |
| A removed copy keeps the original's key | `removal_of_copy_removes_old_key` | The copy derives no new key. But the original is removed too, and three other tests fail. So does the marked one, in which the only admin removes her own copy. |

Giving the losing row a new key was not built: two devices also insert one key on purpose, when they copy it from another table, and would get a duplicate.

The security row needs the client to add a key while it runs; `DeviceNetworks` fixes its keys at the open. The original would then link a new key before its own removal of a copy. After another
admin's removal it would link one too, and await confirmation. The patch is the other half of that design. A variant that ejects nobody (not built):
an original that sees a link from its own key to a key that it lacks switches keys at once, and removes the shared one. Removing the copy is then effective.

## Hand-written migrations

An ordinary transaction does not say that it is a migration. As [named migrations](named-migrations.md), these races are all correct (`NamedMigrationRaceTest`), except for the concurrent rename.

| Row | Attempt | Result |
| --- | --- | --- |
| A conversion by UPDATE | `update_lists_conflicts`: an UPDATE after a schema change publishes a conversion | Fixes it by a conflict, and converts nothing. 22 other tests fail. It would also list every offline edit of a column in which one row was corrected. |
| An UPDATE after a skipped version | `undeclared_update_uses_group_names` | Fixes it, and gives an old version's UPDATE after a restart the wrong column. The two statements are equal. |
| A promoted reader writes first | `promoted_reader_publishes_no_column` | Does not fix it. |
| A rebuild across releases | `permuted_key_starts_a_table` | Fixes it, and ends the documented continuation of such a rebuild on 42a1f311 and this release. |
| Rebuilds that count as a DROP | `nested_copy_without_guards` | Fixes the view but not the CTE. It lifts the limit on computed patterns, and a second reference gets an extra column. |
| A later edit converts to the default | `rebuild_writes_default_results` | Fixes it. Two tests of what is listed fail, one for an edit that was synced. |
| A CAST with a changed default | `cast_of_default` | Fixes it, and no other test fails. It also casts the default of a `coalesce`; telling them apart is more inference. |
| A rebuild undoes a rename | `rebuild_keeps_rename` | Fixes both forms, but also overrides a rebuild that renames the column itself. Every member must replay alike, so it needs a marker at level 2, and it cannot pair migrations of different revisions. |
| Two converted edits are listed, from commits or a snapshot | `no_conversions` | Fixes both, and lists no unconverted value at all. |

### Can the inference go?

No part could. Each was disabled in turn, and 482 tests of migrations ran. Each part implements a statement of [the manual](../docs/sql.md#migrations) of 42a1f311, on which programs rely.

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
| Hibernate's `LocalDateTime` | Text in new groups | [Built](bugs/hibernate-default-time-values.md). An earlier group's integers do not name their writer's zone. |
| A missed promotion | Skip commits until the peer's log is read | Built. After a second demotion, the reader has no proof of its commit. |
| A late input of a named migration | List it when the edit of its result arrives | Built for commits, and for snapshots that lack the input. The rest needs a loss record from the writer that skips the conversion. |
| A device lacks an earlier named migration | Treat a write to a replaced column as earlier, whatever its stage | Built, which ends the loss. An added column or table gives no such evidence; a stage would have to name the migration, not count it. |
| Concurrent resets of a converted counter | None | All runs share one total, so a reset cannot say whose increments it saw. A total per source session is exact only for a linear conversion. |
| One migration name with different statements | None | Rules are identified by name and index, and both runs' columns exist after the merge. |
| OR IGNORE and DISTINCT in a named migration | None since their partial fix | |
| A damaged row of an open group | `verify_read_tables`: an INSERT ... SELECT verifies its sources | Fixes that statement. Copying one of 100,000 rows then takes 227 ms, against 1.3 ms for an unverified read of it, and queries and indexes stay unverified. Page checksums need a VFS, which the driver lacks. |
| A repair without a manifest | `withhold_without_manifests` | Fixes both tests, and no other fails. But after any damaged table it drops all unsent rows that have no manifest, as every single-row write has none. That is a loss. |
| An uncorrelated subquery in an upsert | `upsert_caches_subqueries` | Fixes it, and no other test fails. It covers only an assigned integer subquery; IN, EXISTS, affinities and triggers remain to be done. |
| A decimal beside JSON text | `decimal_stays_text_beside_unknown` | Fixes it, and the decimal then misses numbers: three tests fail. |
| A decimal in a sorted compound query | `decimal_sorts_as_text` | Does not fix it, because text sorts after every number. |
| A decimal of 16 digits in a text write | `decimal_is_real_in_text_write` | Fixes it, and a stored decimal loses a digit. |
| Overwrites after a restore | `exact_loss_timestamp` | Fixes the values but not the increments, and no other test fails. If two copies of a device both lose in one cell, it would hide the earlier loss. Restricting it to values from before the restore is the next step. |
