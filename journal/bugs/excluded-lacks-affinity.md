# An upsert compared a decimal in `excluded` as text

- **Found by:** a model that tested the clients independently.
- **Symptom:** `SET lowest = min(lowest, excluded.lowest)` kept the higher amount for a `BigDecimal` parameter.
- **Cause:** A decimal is bound as text. SQLite applies affinities only before an index lookup, and an upsert on an
  `INTEGER PRIMARY KEY` has none. An upsert on UNIQUE runs as one on that key.
- **Fix:** `ExcludedAffinities` converts each reference as its column would.
- **Test:** `UpsertTest#excludedHasTheAffinitiesOfItsColumns`.
- **Cost:** For a conflict of the rowid, `excluded` has the converted value where SQLite has the bound one.
- **Failed attempt:** The first fix lost the name of `excluded.n` as a subquery's result, which `ResultAliases` now keeps.
