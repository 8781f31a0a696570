# Attempts at the open losses and wrong answers

These are the attempts at rows of [the known issues](../docs/known-issues.md) that did not remove the row. Rows that are not named here have had none
since commit 42a1f311.

## Hand-written migrations

An ordinary transaction does not say that it is a migration, and further inference would misread some user's write. So each race was run as a
[named migration](named-migrations.md) instead, in `NamedMigrationRaceTest`. The rows stay, because the hand-written form is still documented.

| Race | As a named migration |
| --- | --- |
| A conversion by UPDATE misses an offline write | Converted |
| An UPDATE after a skipped version uses a former column | Correct |
| A later edit converts to the column's default | Correct |
| A CAST with a changed default | Correct |
| A value computed for a seeded row replaces an INSERT OR IGNORE | Correct |
| Two converted edits are listed as conflicts, from commits or from a snapshot | None is listed |
| A promoted reader writes before its migration | Failed too, and is fixed (`NamedMigrationSyncTest`) |
| A DELETE after a skipped version, while the node keeps running | Correct (`NamedMigrationTest`) |
| A rebuild undoes a concurrent rename | Fails too. A rebuild's change holds the whole definition, so a fix changes how every member replays the schema, and needs a feature level. |

## Hibernate's LocalDateTime

[Fixed for new groups](bugs/hibernate-default-time-values.md). An earlier group's integers do not name their writer's zone.
