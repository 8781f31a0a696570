# An upsert overwrote a row with which it did not conflict

- **Found by:** a model that tested SQL independently.
- **Symptom:** One row of an upsert released a unique value and the next took it; the second overwrote the first. Of two
  partial indexes on one column, the wrong one selected the row.
- **Cause:** SQLite copies an INSERT's source before the first write, so every lookup saw the state before the
  statement. And an index's signature omitted its condition.
- **Fix:** The source goes into a temporary table, or in a trigger through a view, and the INSERT runs once per row
  (`InsertPlan`). If the table has a BEFORE INSERT trigger, a probe fires it before the lookup. Indexes with equal terms
  have their condition in the signature.
- **Test:** `UpsertTest`, `DifferentialTest.combinedFeaturesActAsInSqlite`.
- **Cost:** One execution per row for such an upsert, and a temporary file that keeps its largest size until the group
  closes. A target that fits several partial indexes must repeat the condition, as in SQLite.
- **Alternatives:** The first fix refused a row whose lookup was outdated, which rejected valid statements. Repeating
  the lookup only after a BEFORE trigger had ended the conflict still showed that trigger the wrong key, as the
  comparison with SQLite found.
