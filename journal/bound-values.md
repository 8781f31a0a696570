# Bound dates and decimals, and generated keys

## Problem

SQLite has four value types, and compares text by bytes and after every number. Version 0.1.0 bound most Java types with
`toString` or `getTime`, which gave wrong answers:

- `Instant` prints 0, 3, 6 or 9 fraction digits before its `Z`, so four values of one second sorted in reverse.
- `OffsetDateTime` sorted by local time.
- `java.sql.Date` and `Time` were instants in the writer's zone, so a member in another zone read another day or hour.
- `getTimestamp` read `CURRENT_TIMESTAMP` in the default zone: 5 hours off in New York.
- A `BigDecimal` was text, so `price * 2 > ?` matched no row.

DunDB does not know which Java type a column holds, so it cannot migrate values. Each new form therefore stays as near
to the old one as correctness allows.

## Options

| Type | Option | Result |
| --- | --- | --- |
| `Timestamp` | Text with nanoseconds | Rejected. Every stored integer is below all text, so `DELETE ... WHERE expires < ?` would delete every older row. |
| | Fractional milliseconds as a REAL | Rejected. It resolves 0.24 µs, not 1 ns, and fails in STRICT and key columns. |
| | **Whole milliseconds, as before** | Digits below a millisecond are dropped; `Instant` keeps them. |
| `Instant` | SQLite's form, with a space | It would compare with `CURRENT_TIMESTAMP`, but misorder old and new values of a whole day. |
| | **ISO 8601 with 9 digits** | Only old and new values of one second can misorder. |
| With an offset | UTC, then the offset as a suffix | Rejected. Equal instants differ, and SQLite's date functions return NULL. |
| | **UTC** | The offset is dropped, as in PostgreSQL. |
| `Date` | Text | Rejected, as for `Timestamp`. |
| | Midnight UTC | Version 0.1.0 and `getTimestamp` would read the previous day west of Greenwich. |
| | Noon UTC | It is the old form of the next day in New Zealand. |
| | **10:30 UTC** | Midnight in no zone, and the same day from UTC-10:30 to UTC+13. |
| `Time` | **Text** | An old value can be any number near zero, so no numeric form can be told from it. |
| `BigDecimal` | Always a number | Rejected. A TEXT column would get `19.9` for `19.90`, and lose digits past the 15th. |
| | Text, converted where it is compared | Rejected. Each use that the rewrite missed compared text with numbers. |
| | **A number, unless a use needs its text** | `DecimalPlaceholders` follows the value through expressions and subqueries. It stays text if it is stored, returned, read as text or compared, and its other uses then convert it. A comparison with text has an exact collation. |

`BoundValueTest` writes 17 types in each of five zones and reads them in another. It also runs the changelog's upgrade
expressions.

No later form can keep the dropped digits or the offset. Programs read a stored `Timestamp` as an integer of milliseconds,
and no integer lies between two of those. SQLite compares keys by their bytes, so equal instants need equal text, whatever their offsets.

## jOOQ's RETURNING

The open-source jOOQ assumes that a SQLite table may have triggers. It runs the INSERT alone, and then
`select ... where _rowid_ = last_insert_rowid()`. DunDB refused that after the commit, so a retry duplicated the row.

| Option | Result |
| --- | --- |
| Document the jOOQ setting that turns the emulation off | The default would still duplicate rows. |
| Allow `_rowid_` | The query runs on a read connection, which has no last rowid, and a table rebuild renumbers the rows. |
| Append RETURNING to every INSERT | Each would need a savepoint. |
| **Replace the condition by the primary keys that change capture saw** | Also right for several rows, an upsert and an ignored insert, where SQLite gives one row or a stale one. The same keys serve `RETURN_GENERATED_KEYS`. |

Three more calls had an effect that their outcome denied, all with auto-commit off: `executeQuery` ran a write before it
refused it, a batch kept its first statements, and a second `commit` after a failed one succeeded with nothing to commit.
