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

The driver [cannot tell it from a `Timestamp`](bugs/hibernate-default-time-values.md). A prototype registered a `TypeContributor`, which the client's jar
could provide as a service. It replaced `LocalDateTimeJavaType` by one that converts in UTC, so that values stay integers. With Hibernate 7.4, a value of 09:00 gave:

| Value | Read as | Found by `= :value` in HQL and in a native query |
| --- | --- | --- |
| Written by the prototype in New York, read in Berlin | 09:00 | Yes |
| Stored earlier in New York, read in New York | 14:00 | No |

It was not kept, because it shifts the stored values of every app, also of those that never leave one zone. Two variants remain. A zone that is stored
in the group keeps those apps' values, but shifts the values of each member in another zone, on that member's own device too. Applying the
contributor only in groups that were founded at feature level 2 shifts nothing, and is the next to try; it needs that level in the founding record.
