# One rebuild, run on both releases, splits a column (open)

- **Found by:** A model that tested upgrades independently.
- **Symptom:** One device ran a rebuild with `coalesce(a, '')` as `title` on the previous release, and another ran it
  offline on this one. The table then had `title` and `title$1`, each with one device's values. A split or a permuted
  key duplicates the table.
- **Cause:** This release [continues more columns and tables](bug-rebuild-misreads-copied-column.md), so it derives
  another change from the same SQL, and only equal changes apply once.
- **Fix:** None. All values stay readable in one of the two columns or tables. Sync a migration to all devices before
  any upgrades the library.
- **Test:** `ConcurrentMigrationTest#rebuildOfThePreviousReleaseAppliesOnceWithTheSameOne`, expected to fail.
- **Cost:** None.
- **Rejected:** Only by reasoning. Deriving the earlier change would hide offline writes in every such rebuild, not only
  across this upgrade. Showing two stored ids as one column would hide one of two concurrent edits without a conflict,
  and cannot join two tables.
