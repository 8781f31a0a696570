# A partial unique index ignored affinities

Found by a model that tested SQL independently. With `WHERE active = '1'` an UPDATE stored a duplicate, and with `WHERE
active <> 0` an upsert of '0' overwrote the active row.

**Cause.** The condition was evaluated on a subquery whose values had no affinity and, in an upsert, were not yet converted.

**Fix.** `Column.toResultSql` gives a value the affinity and collation of its column, and `Affinity.toConversionSql` converts
it first.

**Test.** `UpsertTest.conditionOfAPartialIndexHasTheAffinityOfItsColumns` and
`upsertMatchesAPartialIndexByTheConvertedValue`.

**Cost.** Longer generated SQL; not measured.
