# An upsert rounded 64-bit integers after a generated column

Found by a model that tested SQL independently. An upsert or REPLACE stored 951801901061854080 for 951801901061854021.

**Cause.** SQLite 3.51.3 applies REAL affinity to the `excluded` row by declared index, but stores virtual columns last.
DunDB makes every generated column virtual.

**Fix.** `ExcludedIntegers` finds the affected columns. The BEFORE INSERT trigger saves their integers, and the upsert reads
them back. A newer SQLite was not tried: any change in how it converts numbers to text would make versions differ. Moving
generated columns to the end would change `SELECT *`. Values that were already rounded cannot be recovered.

**Test.** `UpsertTest.integersAfterAGeneratedColumnAreExact`.

**Cost.** One function call per inserted row and affected column.
