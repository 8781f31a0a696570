# A rebuild through a subquery counted as an ordinary DROP

- **Found by:** the developers, while they fixed other rebuilds.
- **Symptom:** After `INSERT INTO copy SELECT * FROM (SELECT id, name FROM contacts)` and a DROP, offline writes were only
  listed as `DELETED` or `TABLE_DROPPED`. The same held for a CTE, a view, and a source that was not first in a join.
- **Cause:** Only a table's name directly after FROM counted as the source.
- **Fix:** `CopyQueryParser` traces each result through all levels to a table's column. The source is the first table whose
  key reaches the copy's. The edits that supply an omitted key or a deterministic order apply at the innermost level.
- **Test:** `NestedCopyTest`; `MigrationSpellingPropertyTest` generates such sources.
- **Cost:** One more compilation per level. These rebuilds now [differ across releases](rebuild-differs-across-releases.md).
- **Limit:** A view that needs an edit is inlined. If that would lift the limit on its computed patterns, the DROP stays ordinary.
  So it does if a second reference could notice the key that a CTE gains.
- **Failed attempt:** A model that tested the first fix got a wrong `DISTINCT *` from such a CTE, and an ordinary DROP for the
  second table of a USING join. Every table whose key reaches the copy is now a candidate for its name.
