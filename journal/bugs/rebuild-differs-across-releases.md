# One rebuild, run on both releases, split a column

- **Found by:** A model that tested upgrades independently.
- **Symptom:** One device ran a rebuild with `coalesce(a, '')` as `title` on the previous release, and another ran it
  offline on this one. The table then had `title` and `title$1`, each with one device's values.
- **Cause:** This release [continues more columns and tables](rebuild-misreads-copied-column.md), so it derives
  another change from the same SQL, and only equal changes apply once.
- **Fix:** If two rebuilds of one revision give a column a continued and a new id, the new one becomes an alias
  (`ColumnAliases`). The column shows the latest value of either, conflicts compare both, and an update writes both. No row state changes.
- **Test:** `RebuildAcrossReleasesTest`.
- **Cost:** Such a column's values are stored up to three times. A value from before the rebuild that one run has replaced can be
  listed as a conflict.
- **Still open:** With a permuted key, a [nested source](rebuild-through-subquery.md), or a split whose other copy comes first, the runs write to different tables, and one
  gets a suffix (`#permutedKeyKeepsOneTable`). Their rows have other keys and histories, which no alias can join.
- **Rejected:** Deriving the earlier change would hide offline writes in every such rebuild, not only across this upgrade.
