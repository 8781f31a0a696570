# An upsert failed if two of its rows shared a unique value

- **Found by:** the developers, who documented it; a model reproduced it on real processes.
- **Symptom:** `VALUES ('x', 1), ('x', 1) ON CONFLICT (name) DO UPDATE` violated UNIQUE, where SQLite counts both rows.
- **Cause:** All lookups preceded the first write.
- **Fix:** [One execution per row](upsert-overwrites-wrong-row.md).
- **Test:** `UpsertTest.rowUpdatesAnEarlierRowOfTheSameUpsert`.
- **Cost:** That of the linked fix.
